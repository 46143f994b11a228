# Damage to the store, and SQLite again

In the first release one flipped bit discarded the whole store, with its acknowledged submissions and its locks. A damaged large value
was found only when it was read, so an open session showed an input until its close. A power loss together with damage to the last
commit lost that commit silently. The store had also had five durability defects, and batches cut the commits per session about
40 times, so its advantage over SQLite had to be measured again.

## The designs

The SQLite designs are in `benchmarks/alternatives/sqlite_stores.py`. All have a CRC-32 per record, 16 KB pages and `secure_delete`.
The log of format 1 is in commit `a40baf7`.

`python -m benchmarks.alternatives.store_designs` models a batch of 40 sessions of 2,000 lanes: 80 small commits before the close,
then 18 commits with 32 MB of shares and 3.2 MB of outcomes. The sizes are those of single sessions times 40, not a trace of real batches.
Each figure is the median of 8 concurrent processes, in three alternating runs on a 32-core EPYC virtual machine under other load,
with ext4 and SQLite 3.40.1.

| Design | CPU per session, ms | Written per session, MB | Storage time per batch after the close, s |
|---|---|---|---|
| SQLite, WAL | 9.2, 9.0, 8.3 | 3.51 | 0.52, 0.44, 0.43 |
| SQLite, rollback journal | 10.1, 8.9, 8.6 | 2.91 | 0.41, 0.35, 0.36 |
| Two mirrored SQLite databases | 17.5, 17.9, 18.1 | 7.01 | 0.75, 0.85, 0.87 |
| A mirrored SQLite index, and a file per large value | 11.0, 12.0, 11.0 | 1.17 | 0.40, 0.42, 0.56 |
| Log, format 1 | 2.5, 2.2, 1.7 | 0.95 | 0.13, 0.13, 0.12 |
| Log, format 2 (chosen) | 2.8, 3.0, 2.9 | 1.02 | 0.15, 0.15, 0.18 |

The same command flips one bit in each of 3,000 random nonzero bytes of the files that a killed process leaves, with 80 records of
20 to 1,500 bytes. Real values are larger, so a smaller share of real flips would hit structure.

| Design | Nothing lost | One record | Several | All |
|---|---|---|---|---|
| SQLite, WAL | 522 | 1,464 | 1,008 | 6 |
| SQLite, rollback journal | 305 | 2,432 | 255 | 8 |
| Two mirrored SQLite databases | 3,000 | 0 | 0 | 0 |
| A mirrored SQLite index, and a file per large value | 2,152 | 848 | 0 | 0 |
| Log, format 1 | 0 | 2,344 | 0 | 656 |
| Log, format 2 | 1,883 | 1,117, all outcomes | 0 | 0 |

In format 1 the node discarded the store after one lost record too.

- **Checksums do not make one SQLite file enough.** A flip in a page's structure loses its other records without their names, and a
  flip in the WAL ends it there, which silently undoes every later commit.
- **Both SQLite designs that pass need two databases,** with recovery code of our own to reconcile them, which the benchmark leaves out.
  They cost 8 to 15 ms more than the log, of a budget of 30 to 50 ms per node and session.
- **A wrong guess:** that fewer commits would close the gap. The gap is in the bytes, which batching does not reduce: SQLite copies each
  4 MB value page by page into the WAL, into the table, and again to erase it.
- **Another:** that files beside an index would be as cheap as the log. They write as few bytes, but create, synchronize and delete a file
  per value, always on new pages. The profile was not taken, and the prototype was not tuned.

So the log stays.

## Format 2

- **Two copies instead of salvage.** Skipping a damaged record leaves its keys unknown. It could have been a lock or a vote, so the only
  safe reaction is to distrust everything. With two copies of the header and the log, one fault never loses a name or a small value.
- **Irreplaceable large values have two copies too.** Shares and outcomes, which are 95% of the bytes written, have one. The default is
  two, so a new kind of key is safe without a decision. [Shares have two](bugs/damaged-share-resets-store.md) after release 0.5.0.
- **Values are durable before their record.** With one synchronization, a bad value in the last commit could be torn or damaged. Dropping
  the commit loses an acknowledged write, and keeping it loses the value that an unacknowledged write replaced. The second
  synchronization removes the ambiguity. It and the copies together cost the difference between the last two rows; they were not measured apart.
- **Opening reads everything.** With 4,000 sessions the file grows from 513 to 708 MB, and opening it from 0.03 to 0.35 s in the page cache.
  Migrating that file takes 4 s. The migration is the backup's copy followed by a rename, so a crash leaves the old file or the new one.

`tests/node/test_database_damage.py` flips a bit in every used byte of a store, after a kill and after a power loss, and destroys each page in turn.

## What the protocol sees

`Host.list_lost_keys` is fixed at the start. A read that finds no intact copy raises and restarts the node, because returning nothing
to a running voter would let it vote again. `protocol/engine/repair.py` has the reactions.

A lost share or vote makes the member abstain as after a rollback. The rollback rule covers every sequence number up to the highest joined
one, which would also have dropped intact submissions to older sessions that are still open. The disk is current here, so those are exempt.

## What remains

- Damage to both copies of one log record or of the header still discards the store, locks included. The node says so until the owner removes the old file.
- Damage to both copies of an announcement discards that roster version's submissions, although peers could resupply the announcement.
- A store of format 1 has one copy until it is migrated, so one flip there has those two effects.
- An I/O error on a read is reported as a failing disk. The node does not try the other copy.
