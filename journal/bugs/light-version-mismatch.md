# A light member was not told of another protocol version

- **Found by** a model that ran a light client of 0.5.0 against upgraded nodes.
- **Symptom.** Each command exited with 8: "0 of this member's 8 gateways answered, expected 3; check the network connection".
- **Cause.** `Gateways` discarded the error of each connection, and with it the version mismatch.
- **Fix.** The error quotes the last failed connection. A client of 0.5.0 keeps its message, so the changelog explains it.
- **Test.** `test_client_reports_gateways_of_another_protocol_version` in `tests/light/test_light_commands.py`, on node processes.
- **Cost.** None.
