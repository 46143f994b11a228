# Review of rolling upgrades, organizer limits and the encrypted store

A model-made review of [protocol versions](protocol-versions.md), [organizer limits](organizer-limits.md), [store encryption](store-encryption.md) and the [refusal of a second session](bugs/second-session-of-a-period.md).
Unless it says otherwise, each trial ran once, on 10 or 12 node processes beside release 0.6.0.

## Found and fixed

| Fault | Fix |
|---|---|
| A cheating organizer defeated `min_open_hours`: it kept its session from being admitted until the time was over, and then closed at 5 inputs. Found in the simulator | The time restarts while the session lacks capacity |
| With a new key and its earlier store or backup, a node listed its encrypted values as lost, which the repair deletes, and then exited with a traceback | It refuses to start, and says what to do. The listing is deleted |
| The outline of a standing file, which has the first field of some lines, was not encrypted | It is a private record |
| A schedule could state deadlines that the members exceed, although a single announcement could not | Its creation is refused |
| A recurring session in `peermean.toml` could too | It is not announced, and `node status` says why |
| A replaced key on an earlier store without encrypted values, as under protocol 6, exited with a traceback | The error says to start with an empty directory |
| Nothing told a new alliance how to run a trial | The refused close and the organizer guide do |
| The guides promised too much to an outdated member: it misses later passes, and loses its links to members that rotate their keys | They say so |

## Held

| Trial | Result |
|---|---|
| `cluster down` with 0.6.0, `cluster restart`, back to 0.6.0, then node by node | The stored result was equal in every field, and the open sessions counted their inputs |
| The commands of each release against the nodes of the other; `peermean app` among gateways of 0.6.0 | No failure, except for the light commands that 0.6.0 lacks |
| 10 of 12 approve, 6 or 4 of them go back, and an eleventh approves | The activation waits as `approved`. Sessions took 1 to 2 s, and it applied once a quorum had upgraded again |
| The same, and then all go back | Sessions finish. After another upgrade it applies, with every input of the open session |
| 3 of the 11 upgraded nodes are killed once the activation is approved, under load; three runs | Every acknowledged input counted, and no node noted another. The coordinator was not chosen on purpose |
| A profit session across the activation, with an outbound-only laggard | All 6 passes finished. The laggard had the same prices after its upgrade |
| Four key rotations while that laggard has open sessions | Its earlier inputs counted, and it got the result. A new submission failed as unavailable until its upgrade |
| A light member of 0.6.0 | It submits to old sessions before and after the activation, and to new ones after its upgrade |
| An encrypted backup after a key rotation, and a backup of 0.6.0 after the activation | Both restore, with the submissions to finished sessions |
| An amendment while a series waits under `min_open_hours` | The pending inputs of nodes and of a light member counted, with the predecessor's bands |
| One wrong clock, and an organizer that was cut off at its announcement, in the simulator | The session keeps its open time, and gets its result |
| The README's example, `make demo`, the walkthrough | They run as written |

## The rule of an activation

`apply_amendment` and `verify_succession` keep every earlier check, and add one. The bitmap's padding cannot count as approvals, which a test now pins.
The models of amendments take a slot's decision as given, and have no approvals. `slot_model` lets any voter abstain, which is all that an outdated one does. So no model has changed.

## Left

- An approved activation cannot be withdrawn. If over a tenth have gone back by then, it applies with a mere quorum, and submissions can fail until they upgrade. Meanwhile nodes of 0.6.0 note honest coordinators. `tests/open_bugs/test_approved_activation.py` shows the refused withdrawal and the bare quorum.
- Release 0.6.0 refuses a light member's directory that has run protocol 7 with a traceback. The directory works again after the upgrade.
- Two wrong clocks beside a cheating organizer are three faults in one neighborhood, and its early close then spreads.
- Two organizers that announce one period within the same moment both succeed. `tests/open_bugs/test_simultaneous_announcements.py` shows it in the simulator.
- A schedule that precedes a raised `min_open_hours` keeps announcing. The status of its sessions says that they stay open for longer.
