# Commands omitted alerts and light members

All were found by models that tested 0.5.0. `tests/cli/test_operator_messages.py` has a test for each of the first four.

| Id | Symptom | Cause | Fix |
|---|---|---|---|
| OP10 | `node status` showed no alert while the node was not ready | It asked only a ready node | It always asks. Only a node that has not loaded its sessions has none |
| U7 | `roster approve` told a light member that the draft did not list its key | One message for every non-voter | It says that a light member only installs |
| U11 | `roster show` had no light member's name or fingerprint | It printed only their number | It lists them, and `light_liar_share` |
| X11 | The container was `unhealthy` with TLS or another port | A fixed URL in its health check | The check uses the client and the node's configuration. Its command is tested, but no container was run |
| U13 | `reports.md` said that only the mean has a margin | | The page names the price's |

**Cost.** `node status` sends one more request to a node that is not ready, and the container's health check loads the client. No format changes.
