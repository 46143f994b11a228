# A power loss of all nodes

## Question

Is every acknowledgement of the sharded engine preceded by a real `fsync` on 45 share indexes, with their prekeys and registers? A killed process keeps the page cache, so no run on one host can tell.
One virtual machine whose disk drops unsynced writes can, if it runs all nodes.
