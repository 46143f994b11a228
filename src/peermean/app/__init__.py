"""`peermean app`: a light member's long-running process, with the dashboard and the API on loopback.

launcher  The port, the token, the browser, and the lock that keeps a second app out.
server    The routes and their guards, and the way from the setup to a running member.
setup     An invitation, and the wait for its approval.
member    A running member: its requests, and its work in the background.
sessions  The listing from which it answers reads.

Nothing here is specific to Linux.
"""
