# A cheating coordinator could count an expelled member

- **Found by** a model that reviewed the amendments (K17).
- **Cause.** In a sealed chain, a voter accepted a manifest without an expulsion that it had known for under 5 s, because an honest coordinator might lack it.
- **Fix.** The manifest must drop exactly the members that the voter knows to be expelled. That removes the timer.
- **Cost.** A coordinator that lacks the newest version loses its view. It already did after 5 s.
- **Test.** `test_manifest_drops_exactly_the_expelled_members`.
