"""Light members: they are in the roster, but hold no shares, do not vote and run no node.

A light member's process dials its *gateways*, which are its issuers with an address. Each of its frames
travels through one of them in a tunnel (`delivery.tunnel`), so the roles of `entry` run unchanged on both
ends. `engine.light_service` has what a full member accepts from it.

    proofs   The certified terms of a session, which a gateway supplies and the light member verifies.
    roles    Its services and its entry component.
    engine   Its submissions, locks and exposure budget.

journal/light-members.md has the reasons and the limits.
"""
