# Review of the app

A model-made review, on 10 node processes and Chromium, at load averages of 80 to 190.

## Tried

| Trial | Result |
|---|---|
| Join and submit three periods from the guide alone. Each export had 160 loads of two months, ZIP codes, fuel, detention, cancelled loads and a total | All 24 lane costs equalled an independent computation. Only the first file needed answers |
| 30 submissions and withdrawals to 6 exact sessions, across 5 kills of the app | Each result counted what the restarted app had shown, and no acknowledged request was undone by an earlier one |
| A standing rule after a refused session | It submitted to the next one |
| An app that is off for the second of four passes | That pass waited 25 s, and the later ones counted the member |
| A page of another origin, and another local user | Neither could read or change anything. That user could read only the rosters |

## Found and fixed

| Fault | Fix |
|---|---|
| A tab that outlived the app sent a dropped spreadsheet to another user's server on that port | See below |
| A stopping app closed its port before it released the lock that commands check | It keeps the socket until then |
| Of 24 concurrent previews, 4 failed after 60 s, because a gateway drops queries beyond four | Four slots per connection. A cancelled query keeps its slot until the reply. All 24 then passed in 7.5 s |
| An app that started offline answered 503 to every list | It stores its listing |
| The second of two simultaneous starts failed, and could delete the first one's address | The address is written under the lock |
| A user's own `invitation.txt` stopped the app from starting | The app's file has another name |
| `node status` failed beside an app | It omits the alerts |
| A light member ignored read options on an encoded submission, which a node rejects | One handler for both |

## A tab that outlives the app

| Option | Why not, or why |
|---|---|
| Sign out at the first failed poll | A hidden tab does not poll, and the next server can answer |
| A challenge before each upload, or an open stream as a sign of life | A browser resends a request whose reused connection breaks, so an app that dies during an upload still leaks it |
| All requests through one WebSocket | Sound, but it is a second transport, and a laptop's sleep can end it |
| **Encrypt each request with a key from the app's responses** | Chosen. It needs no connection and no further round trip, and the key also authenticates responses |

The key depends on the token, so a colleague with a viewer's token does not learn it.

## Left

- A tab that is reloaded or restored after the app has ended runs whatever page the port then serves, which could imitate the app. A browser cannot authenticate plain HTTP on loopback. A page from a private file could, but browsers load no modules from files.
- A node's dashboard sends its requests unencrypted, so it has the first fault while the node is down.
- Offline, the app refuses a submission instead of queueing it, because it cannot check the period's other sessions.
