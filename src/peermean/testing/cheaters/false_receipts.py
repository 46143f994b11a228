"""As a holder, sends invalid receipts, and tells owners that the session is closed or their budget is used.

Defense: verifiers check each receipt's MAC and request the offset instead. An owner believes a refusal only
if more than 16 share indexes give it.
"""

from msgspec.structs import replace

from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.frames import Receipt, RegisterReply
from peermean.protocol.register.replies import Verdict
from peermean.testing.cheaters._engine import InterceptingCheater

_VERDICTS = (Verdict.FROZEN, Verdict.OVER_BUDGET, Verdict.ABSTAINING, Verdict.SUPERSEDED)


class CheatingEngine(InterceptingCheater):
    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if isinstance(frame, Receipt) and (frame.reply is None or frame.reply.version_digest[0] % 2):
            return replace(frame, tags={index: tags[::-1] for index, tags in frame.tags.items()})
        if isinstance(frame, Receipt | RegisterReply) and (reply := frame.reply):
            verdict = _VERDICTS[reply.version_digest[1] % len(_VERDICTS)]  # All accomplices choose the same.
            return RegisterReply(replace(reply, verdicts=(verdict,) * len(reply.verdicts)))
        return frame
