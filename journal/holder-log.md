# The holders' log

At 1,000 members a holder stores 333 shares and registers 167 entries per session, each before it answers. The store has two copies of each value and two `fdatasync` calls per commit.
The question was whether holders need an append-only log.

**They keep the store.** A segment log saves 13 to 19% of a lone entry's CPU, but only if it also takes the register, and nothing if it takes the shares alone.
The register must commit together with the rollback detector's counter, survive a damaged sector and be in backups, and deleted shares must be erased. The measured log
(`benchmarks/alternatives/segment_log.py` at commit `4766afec`) does none of that, so its gain is an upper bound.

## In the replay

CPU of all nodes per entry, in ms; median and range of three alternating runs. The [method](wire-format.md) is that of the wire format.

| Log | Lone, first series | Lone, third series | 40 together |
|---|---|---|---|
| Store | 319 (302 to 358) | 327 (316 to 378) | 957 (950 to 979) |
| Store with one copy of each share | 298 (294 to 322) | | |
| Shares in a segment log, register in the store | | 328 (318 to 335) | |
| Everything in a segment log | 260 (255 to 265) | 285 (260 to 294) | 891 (827 to 901) |
| The same, blocking the event loop | 242 (238 to 245) | | |

The split log makes 247 commits per entry instead of 187, because a promise and its share go to different files.
Group commit hardly acts at 50 submissions a second: a holder gets 25 requests a second, and nearly each has its own commit.

## One holder alone

`python -m benchmarks.replay.logs` at commit `4766afec`; medians of three. Each cell has the store, then the segment log.

| | 1 session | 40 together | 40 separately |
|---|---|---|---|
| Commits | 499 | 499 | 19,980 |
| `fdatasync` calls per commit | 2; 1 | 2; 1 | 2; 1 |
| CPU of the writes, ms | 128; 49 | 234; 112 | 7,548; 2,257 |
| Memory growth, MB | 0.5; 0.1 | 1.0; 0.3 | 17; 6 |
| File, MB | 5.1; 1.3 | 81; 40 | 180; 54 |
| CPU of the recovery, from the page cache, ms | 13; 4 | 32; 31 | 471; 161 |
| CPU of reading all shares, ms | 8; 2 | 25; 28 | 321; 67 |
| CPU of a checkpoint, ms | 2; none | 2; none | 14; none |

## Consequences

- Store one value per entry, not one per session, in the commit of its promise. Each value above 512 bytes takes two whole pages or more.
- Keep a running sum per session in memory, and correct it by the snapshot. Otherwise the close waits up to 0.3 s for reads.
- One copy halves the file of a large batch, but its CPU gain is within the noise. Shares have one since [they filled the disks](speed-entry.md#what-each-change-gains) of 640 nodes.
- Not tried: one `fdatasync` per commit inside the store. The two calls are a quarter of its CPU, and every other writer would gain too.

A wrong lead: the kernel's `write_bytes` showed 85 MB for one session, 25 times the segment log's. The store passes 9.6 MB to `pwrite`, and over all runs that counter exceeded what the device had written.
