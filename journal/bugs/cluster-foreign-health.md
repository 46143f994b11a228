# `cluster up` reported dead nodes as ready

- **Found by** a model that tested the operator's tools.
- **Symptom.** With the ports of another cluster, all nodes exited, and the command succeeded.
- **Cause.** It trusted the unauthenticated `/health` of whichever process had the port.
- **Fix.** A node's API port must be unused before its start, and the node must accept its token.
- **Failed attempt.** The token alone: clusters with the same seed have the same tokens.
- **Cost.** One connection and one request per node.
- **Test.** `tests/node/test_cluster_ports.py`.
