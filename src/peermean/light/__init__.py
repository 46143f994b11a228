"""The short-lived process of a light member. It imports nothing that is specific to Linux.

store         The state on its disk, and the `Host` of its engines.
gateways      Its connections, and the queries on them.
rosters       Its verified roster versions.
listing       The sessions on which enough gateways agree.
state_copies  How it notices that its state is an old copy.
process       One operation: its lock, event loop and engines.
sessions      The owner's operations on sessions.
rotation      The proposal of its new key.
routes        Those operations under the paths of the HTTP API, for `Client`.
"""
