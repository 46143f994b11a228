# Pauses between admission slots

## Problem

Once slots had become faster, 1,000 nodes ran twice as many while 40 announcements arrived: 192 certificate frames per node instead of 91 with release 0.5.0, and 700 witness frames instead of 412.
A coordinator proposed as soon as it had one announcement, so the slots ran back to back and took whatever processor time there was. That cancelled the holders' gain before the close.

## Options

| Option | Verdict |
|---|---|
| Wait while announcements keep arriving | A lone announcement waits too, and an endless stream needs a limit anyway |
| A fixed interval | It is too long for idle members, and too short for saturated ones |
| **After an admission, the next coordinator pauses for 3 times as long as that slot's votes took, and at most 8 round trips** | Chosen |

The pause applies only to an agenda of admissions that no member has requested. A manifest, a cancellation or an amendment ends it, and takes the waiting admissions along.
An input to a session that is not admitted yet waits for the pause, since the coordinator does not know of it.

It applies from 256 members on. Smaller alliances would probably gain too, but were not measured with node processes.

## Measurements

256 simulated members with hops of up to 30 ms, and 20 announcements 0.15 s apart. Computing takes no time, so the saved work does not speed up the rest.

| Three seeds | Without pauses | With |
|---|---|---|
| Slots | 14, 14, 14 | 5, 5, 5 |
| From the last announcement to its admission, s | 0.59, 0.75, 0.57 | 0.73, 0.77, 0.77 |

No slot changed its view. This has not run on 1,000 nodes.
