# Encrypting a member's own costs in its store

## Problem

The store encrypted large values under keys that it held itself, only to erase them cheaply. So a reader of `state/` or of a plain backup had every submission.
The same costs are in the summaries, repeat filters, exposure sets, limit readings, saved requests and standing exports. A test that scans a real node's values for one cost finds it in at least three records.

## Options

| Option | Verdict |
|---|---|
| Encrypt in `SubmissionStore` | Covers one of the kinds of record |
| Encrypt the whole file | Backup, salvage and repair would need the key file, and a lost key would lose the votes and shares too |
| **Encrypt the private kinds in `Store.write` and `LightStore.write`** | Chosen. `store_keys.is_private_record` is the one list, and the formats of the log, the archive and backups stay |
| A key from the newest seed | An older backup of the key file would no longer open the store |
| **A key from the oldest seed** | Chosen. It survives rotations like the noise factor, under another label, so the factor is unchanged. Every seed of the key file is tried |

Values have a marker, so a store can mix both kinds, and old stores and backups need no migration. Release 0.6.0 cannot read them, so encryption starts with the first chain of protocol 7, which that release refuses too.

A node whose key file lacks the key of a stored value refuses to start, and says what to do. The first version listed those values as lost. But the repair of lost values deletes submissions, and a lost summary makes every later input a possible repeat.
Such a node never ran anyway: its stored epochs are authenticated with the earlier key, so it exited with a traceback, as in 0.6.0.

## Cost

The archive can no longer store a submission as its difference from the previous one. It compresses the columns alone, before the encryption. These are the bytes of a submission and its summary, for two generated periods:

| Served lanes | Plain | Archived before | Archived now | CPU per encryption |
|---|---|---|---|---|
| 84 of 2,000 | 2,952 | 504 | 1,647 | 0.01 ms |
| All 2,000 | 64,264 | 10,397 | 28,604 | 0.04 ms |

## What remains

- Records that were archived before the activation stay plain, and so do earlier backups. Later ones use them as bases, so rewriting them needs a rebuild of the archive.
- The key file is usually beside `state/`. A reader of both has the costs, as it has the member's identity.
- A lost key file now also loses the member's copies of its submissions, and its detection of repeats.
- A value's length shows about how many lanes the member serves.
