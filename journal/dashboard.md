# The dashboard's state, and pages of the session list

A model used the dashboard as a new member and found nine faults. Each was an instance of a wider one, and the wider one was fixed.

| Fault | Its kind | Fix |
|---|---|---|
| "Submitted" stayed after a withdrawal | A message outlives its subject | Any change of the input's ETag clears it, so a withdrawal or correction from the CLI does too. Clearing it in the button's handler would miss those |
| A cancellation without a quorum looked like a running session | State that only one tab holds | `is_cancellation_pending` is part of the status, so it survives a reload and reaches the other members |
| A rejected correction did not mention the earlier file | An error without its consequence | A failed upload says which submission counts. After a lost connection or a 5xx, that is unknown, and the page says so |
| A tap on a chart did nothing | Facts only in tooltips | The legend shows the period nearest to the pointer. Column descriptions are also listed below their table |
| A withheld lane had no reason | A figure that seems to contradict another | The reason is shown, and an estimated count is marked, since a lane showed 20 members when 19 were counted |
| The next period lost its median; prices needed JSON | A form that drops what it does not show | `copy_from` and `objective`, below |
| An empty topic gave a JSON error | Invalid fields were sent as empty | Each is named and focused. A half-typed close time used to announce a session without one |
| "RNO PHL" found nothing | Literal search | One search for all tables, below |

## Copies are made by the node

The browser could post the old specification with another period. That fails when a spreadsheet replaces the lanes: only the node parses spreadsheets, so every
field without a control, such as constraints and `trim_count`, would be dropped again. With `copy_from`, the CLI and the Python client get the feature too.
A copy takes 5, 10 and 103 ms for 20, 2,000 and 50,000 lanes from Python, and the CLI's start adds 0.4 s.

## Search

Requiring each word finds both RNO-PHL and PHL-RNO, which are different lanes. Deleting separators makes "ATL" find SAT-LAX. So separators become one space, a match of
the whole phrase within one field wins, and words in any order are the fallback.

## Pages

A cursor is the ID of a page's oldest session. An offset from the newest would repeat sessions whenever one is announced between two requests.
A page no longer holds everything, so the search and the check for a repeated period moved to the node, and the shown session is polled by its ID.

Medians of 9 HTTP requests on an overloaded host, with 10 nodes and cancelled sessions:

| Stored sessions | Whole list | Page of 50 |
|---|---|---|
| 100 | 4.6 ms, 34 KB | 4.1 ms, 17 KB |
| 1,000 | 24 ms, 339 KB | 21 ms, 17 KB |

Paging alone bounds the bytes and the browser's work, but not the node's time, because `SessionService.get_session_page` reads every record. That needs an index.

## The own exclusion

It is stored in the session's record when the outcome arrives. Deriving it at each reading would also cover results of earlier releases, but every poll would decode
50 outcomes. `session result` and the result's page read the result's `excluded`, so they cover those.
