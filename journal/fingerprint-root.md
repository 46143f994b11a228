# A root of the binding fingerprints

## Problem

A holder checks its share against the [binding fingerprints](sharing.md#one-polynomial) of a basis. They have 640 bytes per session, and each of 128 holders received and stored all of them.
That was 3.3 of an entry's 16.0 MB for 40 sessions, although a holder needs only the 32 bytes per session of its own share.

| Option | Verdict |
|---|---|
| The holder's receipt covers its own fingerprints, and only the verifiers compare them | The holder would store a false share as a valid one, and decline its repair |
| Holders check one random combination of the sessions | It lowers the soundness from 148 to about 110 bits, and needs a further kernel |
| **The commitment has a Merkle root of all 64 shares' fingerprints** | It needs only the hash's collision resistance |

## Rules

1. The sharing's digest covers the root instead of the fingerprints, under another domain. The points still depend only on the offsets' root.
2. A holder gets an *abridged* commitment and a path. It computes its share's fingerprints, and stores the share only if they lead to the root.
3. Whoever uses a basis first interpolates all 64 leaves and compares the root. That is every verifier, a holder that repairs its share, and every judge of a fraud proof. None accepts an abridged commitment.
4. A request for disclosures carries the basis, since the helpers have not stored it.

## Argument

A certificate has an honest verifier, so the root is that of one basis. By collision resistance, a share has a path to it exactly if it matches that basis. So each receipt attests what it did before, and the earlier argument applies unchanged.
A share under a root without a basis is never certified, and never counts. A false basis does not match an honest dealer's root, so it frames nobody. A failed path proves nothing, because the dealer may have sent a false one: that holder gets its offset and the basis from the verifiers.
Holders learn a function of what they learned before.

`tests/model/engine/fingerprint_root_model.py` checks all shares, roots and bases over a field of 3 elements. Removing any of its four checks gives a false share or a false accusation.

## Cost

| 40 sessions, all members together | Before | After |
|---|---|---|
| Sent, MB | 16.0 | 12.8 |
| Stored by holders, MB | 14.9 | 11.6 |

Each dealer and verifier builds one more tree per sharing, in about 0.15 ms (estimated). The handlers' times were equal within the noise; the gain is in the links and the store.
Below 4 sessions the path saves too little, so those sharings have no root. They, and those of release 0.5.0, keep their digests.
