# Reports with own costs

## The problem

Only the dashboard put a member's costs beside the result, and it computed them in the browser. An analyst wants them in a spreadsheet,
with the change since the previous period. The browser also sorted periods as text, so `Jan`, `Feb`, `Mar` drew a false trend.

## Decisions

| Question | Rejected | Chosen |
|---|---|---|
| Where own costs go | More columns in the result's export. That is the file that members forward and verify | A separate report. A test checks that every file for sharing is equal on two members |
| Who computes it | The browser and the command line each | The node, once. The dashboard shows the same report |
| Order of periods | Text order. Announcement order alone, which is wrong for a month that is run late | By date if all periods have one format with a year, else by announcement, because `Dec` can precede or follow `Jan` |
| Columns of a lane spreadsheet | Publish every extra column, as the first draft of the form said. An organizer's own sheet has its costs in one | Distance and equipment; others on request |
| Encoding of attributes | A field of each lane, which every node would decode for every running session | One trailing byte string, decoded only by validation and reports |

A wrong guess: `omit_defaults` does not drop the trailing default of an `array_like` struct. The extra null made every announcement of
version 0.1.0 non-canonical, until `encode_spec` listed the fields itself.

## Workbooks and the event loop

A history of 12 periods over HTTP, while a client polls `/health` every 20 ms. One run each, on 12 nodes of a shared, busy 32-core host.

| Lanes | Format | Written on | Duration | Slowest health check |
|---|---|---|---|---|
| 2,000 | CSV | thread | 0.4 s | 0.03 s |
| 2,000 | xlsx | thread | 3.3 s | 0.81 s |
| 2,000 | xlsx | worker process | 5.3 s | 0.07 s |
| 20,000 | CSV | thread | 5.3 s | 0.16 s |
| 20,000 | xlsx | thread | 48 s | 2.15 s |
| 20,000 | xlsx | worker process | 43 s | 0.93 s |

Workbooks therefore go to a worker. The remaining 0.93 s is probably the pickling of 240,000 rows on the event loop; it was not profiled. The
largest history raised the node's peak memory from 230 MB to 480 MB, which is the reason for the limit of 250,000 rows.

One lane's history takes 0.71 s at 20,000 lanes, and 0.13 s once the node has cached the 12 results' figures by column.

## A stopping node

`cluster restart` skipped a node that answered `/health` after SIGTERM. A flag set through `loop.add_signal_handler` did not fix that: with
the signal and a request both pending, uvloop answered the request first. A handler from `signal.signal` runs before any callback.

## Firefox

Playwright 1.66 starts Firefox ESR 153 over WebDriver BiDi, but cannot create a context, because that version lacks
`emulation.setMediaFeaturesOverride`. The test uses Mozilla's `marionette-driver`, which needs no further binary.
