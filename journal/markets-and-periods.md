# Real locations, and sessions for a completed period

## Problem

Exports name ZIP codes and suburbs, and a catalog names markets, so members had to rewrite every file. A schedule closed January's session on January 29, and no field said which currency or charges a cost has.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where is the table of locations? | In the signed specification, as a column that is decoded on first use. Every member then maps alike, and a change needs its consent | A member's own table: two carriers would put one ZIP code into different lanes |
| How is it supplied? | Only by `--locations` or in JSON | A second worksheet that is found by its header, which could publish the organizer's customers |
| Where is a lane's name split? | At its separator, an arrow, a dash or `to`; all splits must agree | At any word: `Portland, ME` then matched a listed `Portland` |
| Locations of one or two digits | An error | Padding them: `80` is the prefix `080` in a saved US sheet, but Munich in a German one |
| Who enforces `min_data_age_days`? | Each node, for its own input | The chain, at the close. It would need agreed clocks, and shares would be on rivals' disks before the date |

The age refers to the session's period. Nothing can prove that a member's numbers are from that period.

[A review](operation-review.md) later narrowed the splits, and which numbers are ZIP codes.

## A mistake

New fields with omitted defaults were expected to leave old encodings unchanged. But msgspec sizes a map's header for all fields of a Struct, and the 16th field made it three bytes long.
Every stored announcement would have been non-canonical. The test of released approvals caught it, and the encoder now minimizes the header.
