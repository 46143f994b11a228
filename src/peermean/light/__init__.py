"""A light member's process: one command, or its app. It imports nothing that is specific to Linux.

store         The state on its disk, and the `Host` of its engines.
gateways      Its connections, and the queries on them.
rosters       Its verified roster versions.
listing       The sessions on which enough gateways agree.
state_copies  How it notices that its state is an old copy.
process       One operation: its lock, event loop and engines.
session_queries, sessions, earlier_results, automatic_inputs
              Its `MemberSessions`, each extending the one before: reads, requests, the results from before
              it joined, and automatic requests.
rotation      The proposal of its new key.
handlers      The operations of the HTTP API.
app_address   How a command finds the running app.
routes        The transport of `Client`, which routes a request to the app or to `handlers`.
"""
