# A departed member kept an interrupted session delayed for good

- **Found by** a model that listed the known bugs of 0.5.0 (K85).
- **Symptom.** A session that the upgrade from 0.4.0 or earlier had interrupted after its manifest stayed `delayed` if one member never upgraded. So did the other sessions of its period, and no operator's action helped.
- **Cause.** Its refusal needed a denial from every member of its roster version, collected by its organizer. An expulsion changed neither.
- **Fix.** As after a joint restore, an expelled member is not awaited. The joint denial lists the members that it omits, and each node checks them against its later roster versions. The first remaining member collects the denials for an expelled organizer, so the denials alone authorize the refusal.
- **Cost.** An expelled member may have the result of a session that the others refuse. It cannot spread it: a member that has denied takes such an outcome only from three neighbors.
- **No rule does without the expulsion.** The old releases' collector stores the outcome first, and the signers store nothing. So the other disks are the same whether the absent member has published a result or not, and a refusal would contradict it in one of the two runs.
- **Still open: the session gets no result.** A second run must not open another function of the same inputs, or another set of them, because a cheater may have the first sums.
  Formats 1 to 4 of a protected session have other bands and vectors than format 6, so only each release's own opening could finish it. An exact session of 0.3.0 or 0.4.0 could run again with its manifest's members. That needs the admission of a consumed session and a required set in the manifest's rules, and was not built.
- **Test.** `tests/upgrade/test_expelled_deniers.py`, on the disks that 0.4.0 wrote. Its six sessions stay `delayed` without the fix.
