# A pending correction kept a node from submitting to a lost session's replacement

- **Found by** a model that checked clients' records on node processes (YA6).
- **Symptom.** While disks were lost in turn, a correction answered 503 as pending. After the refusal, that node submitted nothing to the replacement, and no longer showed an input.
- **Cause.** Every refusal discarded a pending submission, so that the owner would not read it as a committed input.
- **Fix.** A lost session keeps it if the holders have shown that the disk has the latest request. The node then submits the correction, which the owner was told may count. The acknowledged earlier input is no candidate, because the owner has replaced it. A pending withdrawal leaves no input.
- **Cost.** The input that a lost session shows may never have been committed. A pending first submission reaches the replacement too.
- **Test.** `tests/faults/test_pending_lost_requests.py`, which fails without the fix. On 12 node processes, all 6 intact nodes submitted again.
