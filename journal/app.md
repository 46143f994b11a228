# The app of a light member

## Problem

A light member had commands and no screen. Comparisons, standing submissions and profit passes were written against the node's `SessionService`, and `light/routes.py` had a second, partial table of routes with its own parsing of queries. A command loaded the kernels, locked the store, dialed 8 gateways and polled them, so a dashboard that polls three documents per second could not run on it.

## One interface

| Option | Why not, or why |
|---|---|
| The app calls the Python client, as the first prototype did | Every page locks the store and dials again, and each feature needs a second copy |
| A node without duties | It needs the node's store, `fcntl`, uvloop and the whole engine, and a third kind of member |
| Every command starts a private HTTP server | One code path, but aiohttp adds 0.2 s to each command, and the client would import the node |
| **Handlers without a transport, in a package below `node` and `light`** | Chosen |

`owner.MemberSessions` is what the shared features read. They were written with synchronous reads, while a light member must ask its gateways. Making each read a coroutine would have changed every loop over sessions. Instead a reader first awaits `load_session`, `load_period` or `load_topic`, which do nothing on a node. The comparisons needed 4 such calls, and the passes 2.

The dashboard's later routes for terms and the workbook were added once, and worked for light members without a change. For a submission or withdrawal, a node overrides only how the request is timed, because it orders requests by the kernel's arrival times.

## Reads from a listing

The app answers reads from its last listing, and verified outcomes are cached in the store. A refresh is two queries per gateway. It runs every 1.5 s while a page, a queued request or a profit session awaits a change, and otherwise every 15 s. It lists only the sessions from the oldest unfinished one on.

| 13 periods of 2,000 lanes, 10 nodes on loopback, load average 200 | App | Python client without the app, after its imports |
|---|---|---|
| The list | 1 ms | 70 ms |
| A history | 69 ms | 390 ms |

Loopback flatters the second column: it has a TLS handshake and at least 3 round trips, and the first has none.

A command expects the present state, so it sends `Cache-Control: no-cache`, and the app refreshes first. A change of an input always asks the gateways.

## Engines stay short-lived

A `LightEngine` was built for one command. It merges prekeys once, and its clock probes the issuers forever. Teaching it to live for days, through sleep and changed prekeys, would have been a second life cycle. The app instead discards each used engine once nothing is queued, so every request starts as a command's does. Idle, the app takes 0.13% of a core.

**Wrong guess:** that the store has all that an engine knows. After another copy of the directory has replaced an input, only an engine that has read the holders knows its state. Each discard made the state `pending` again, and a test of a restored directory never ended. The app now keeps the last known states beside the engines.

## Commands beside the app

Engines cache what the store has, so two processes cannot share it. The app holds the store's lock, and commands go through it. They find its port in a private file. That file survives a crash, and another user could then take the port and receive a token and a spreadsheet.

| Proof that the app lives | |
|---|---|
| Its process ID and start time | The start time moves when the clock is set, and differs between containers |
| The store's lock | A command holds it too |
| **A lock of its own, through SQLite** | The operating system releases it, on every platform |

## The token

A URL in the browser's arguments is in the process list, and a one-time code there can be redeemed first by another user. A cookie goes to every port of 127.0.0.1. So the browser opens a private file that redirects to the URL, and the token is in the fragment, as for a node. It is new at each start, because a tab that outlives the app keeps sending it to that port.

## Later passes

A pass's minimum was three quarters of all first inputs, and only full members could answer or count toward it. Under protocol 7, all counted members may answer, and the minimum is three quarters of the full ones. Light answers do not count toward it: laptops that are off would stop the session, and an organizer could fill the minimum with its own light members. The noise per answer still follows the minimum, so the guaranteed noise is unchanged, and each light answer adds to it. The accuracy with many light members is not measured.

The specification of a pass is a format, so the rule follows the protocol version of the first pass. A session that has stopped under protocol 6 stays stopped.

The first version let a pass with light members last `pass_seconds`, because the turnout poll omits them. With the 600 s of an existing test, one laptop that was off then delayed every pass by 10 minutes. The organizer now asks their holders once the full members have answered, and stops at the first missing answer. It waits 25 s for any light member, and longer only for one that has answered the previous later pass. With 4 running apps beside 10 nodes, two later passes then took 5.4 s together.

## Earlier results

A gateway served only the versions that list a light member. A further field in the list query would have been ignored by release 0.6.0, whose empty answer looks complete. So it is a new query of protocol 7. A result needs 3 gateways, which also covers a result that a joint restore has forgotten. A gateway serves only what it has, so a member whose gateways all joined late gets nothing until 3 of them have fetched it.
