# A key file that leaked later decrypted recorded shares

- **Found by** a model that reviewed the security arguments.
- **Symptom.** An attacker that had recorded the plaintext inside TLS, and later got a member's key file or those of its neighbors, recovered the member's inputs.
- **Cause.** Mask seeds, roles and their backups were encrypted only under long-term keys.
- **Fix.** In transit they have a second layer, under an X25519 key that each member generates per instance and keeps only in memory. It sends the public key to all members within two hops when the instance starts.
  A sender holds a secret back until it has the receiver's key, and sends it again after the receiver's restart. The inner layer is unchanged, and still authenticates. So a ciphertext for an earlier key is dropped, and causes no complaint.
- **Rejected.** Replacing the long-term layer: a holder with an empty disk must still decrypt its backup. Storing the ephemeral key: it would remain in old disk blocks.
- **Cost.** One more hop before the first offers, and up to 64 small frames and key exchanges per member and batch. With 40 simulated members and delays of up to 30 ms, a session took 0.03 s longer, and 35 more frames per member.
  A holder's restart can cost its dealer a second upload. A peer gets no further secrets in an instance after its eighth key. This was not measured on 1,000 nodes.
- **Limits.** Whoever reads a node's store during a session, or its old blocks, still gets the shares. Recordings of earlier releases stay exposed.
- **Tests.** `tests/privacy/test_forward_secrecy.py`. The other privacy tests give the observer every ephemeral key, so they check the inner layer as before.
