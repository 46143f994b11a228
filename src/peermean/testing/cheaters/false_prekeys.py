"""As a holder, signs other prekeys for each neighbor, keeps none of their secrets, and forwards no bundle.

Some of its prekeys are no points of the group, and each notice revokes its earlier ones.
Defense: any signed bundle is valid for its own holder's indexes, so a false one costs only those shares.
Honest neighbors flood all bundles, and forward few of one holder in each window.
"""

from msgspec.structs import replace

from peermean.crypto.sharing.key_exchange import KEY_SIZE
from peermean.crypto.sharing.prekeys import PREKEY_COUNT, PrekeyBundle
from peermean.protocol.core.frames import BaseFrame
from peermean.protocol.entry.prekey_directory import PrekeyNotice
from peermean.testing.cheaters._engine import InterceptingCheater


class CheatingEngine(InterceptingCheater):
    _generation = 2**50
    """It exceeds those of honest members, which are Unix milliseconds."""

    def alter_frame(self, peer: int, frame: BaseFrame) -> BaseFrame:
        if not isinstance(frame, PrekeyNotice):
            return frame
        self._generation += 1
        # Another member's prekeys are valid points, whose secrets this member lacks.
        copied_keys = (bundle.public_keys for bundle in frame.bundles)
        size = PREKEY_COUNT * KEY_SIZE
        public_keys = self.random.choice([bytes(size), self.random.randbytes(size), *copied_keys][:3])
        services = self.services
        bundle = PrekeyBundle(services.own_index, self._generation, self.chain.head.number, public_keys)
        signature = services.identity.sign(bundle.compute_statement(services.roster.roster_id))
        return PrekeyNotice((replace(bundle, signature=signature),), frame.is_complete)
