"""What a member's owner uses, whether the member has a node or is light. Nothing here is specific to Linux.

sessions        `MemberSessions`, the interface that a node and a light member each implement.
endpoints       The routes of the HTTP API.
handlers        The operations that need only that interface, and `requests`, their form of a request.
comparisons     Own costs beside results, from the cached columns of `result_figures`.
consent         The terms that the owner has approved, and its withdrawals.
automation      Standing submissions.
passes          The state of a profit session, and the answers to its later passes.
"""
