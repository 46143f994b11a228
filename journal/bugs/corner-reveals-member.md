# The corner fields of curves revealed a member's lanes and costs

- **Found by** a model that tested the figures on node processes. No release had these fields.
- **Symptom.** One outcome showed nearly all lanes of the only member with a distant corner, and its contributed costs to the cent. A corner at a known price cancelled its persistent factor. One member also moved a price by 74%, and wide flat bottoms made one 45% too high.
- **Cause.** Commit 03fdc36 sent a lower and an upper corner beside the minimizer, with a tilt and two bits of growth. All three levels of an ordinary member are equal, so the difference of two histograms cancelled everybody else, with their noise. Trimming each slope separately removed a minority's falling side but kept the majority's tilt.
- **Fix.** The fields are removed, and [such prices are withheld or get a wide tolerance](distant-corner.md). Independent noise for each level was not built: it gives three samples of every ordinary cost.
- **Elsewhere.** A provisional band has one level per member, as a grid does, so it has no such difference. The histograms of the shapes have no location, but show the lanes of the only member with an unusual shape. That [stays open](lone-shape.md), because the trimmed mean against liars needs them.
- **Cost.** A price ignores distant corners, so it can be withheld or have a wide tolerance.
- **Tests.** `tests/statistics/test_distant_corners.py` requires equal sums with and without such a corner, and has the wide bottoms. `test_conflicting_curves.py` has the steered market, and `tests/open_bugs/test_statistics.py` the shapes.
