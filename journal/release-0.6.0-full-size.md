# The full-size check of release 0.6.0

## Question

Do the promises hold on 1,000 nodes under load, through a partition, moved nodes, an amendment, and a power loss of all machines between a close and its result?

One machine cannot answer that. A killed process keeps the page cache, so it never shows whether a vote, a manifest or a sum was synced before it left.
A machine that does drop unsynced writes holds only [a small alliance](power-loss.md), whose shards all overlap. [The last run on 1,000 nodes](promise-check.md#release-050) had store format 4, no moves, and no power loss after a close.
