# A test run had not ended after 210 s

- **Found by** a model that ran `make test` with a timeout, which expired at 98%.
- **Cause.** Inferred, because that run left no log: the last tests are slow. `tests/node/test_archived_sessions.py` alone takes 94 s on a busy machine, and the suite 4 to 7 minutes on 32 cores.
- **Fix.** None was needed. pytest fails a test after 600 s with every thread's stack, so a hang would name itself.
- **Related reports.** That test had once failed and been loosened; [archive.md](../archive.md) has both causes, and it is strict again. It passed 10 of 10 runs at a load of 60.
  One `schedule` violation of a fault run came from [its driver](../promise-check.md).
- **Test.** `make test`.
- **Cost.** None, because the product is unchanged.
