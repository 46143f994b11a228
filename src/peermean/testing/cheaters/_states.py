"""Mixing states that are wrong but inside the trim band, so that the neighbor filter accepts them."""

import numpy as np

from peermean.protocol.phases.mixing.codec import decode_codes, encode_codes
from peermean.protocol.phases.mixing.messages import MixingState
from peermean.protocol.phases.mixing.phase import Mixing


class InterceptingMixing(Mixing):
    def get_outgoing_state(self, peer: int, state: MixingState) -> MixingState | None:
        """Return what `peer` is sent for the vertex and round of `state`, or None to send nothing."""
        raise NotImplementedError

    def send_state(self, peers: list[int], state: MixingState) -> None:
        for peer in peers:
            if (outgoing_state := self.get_outgoing_state(peer, state)) is not None:
                self.context.send(peer, outgoing_state)


class BiasedMixing(InterceptingMixing):
    """Adds `choose_bias` to the codes at `biased_positions` of every state that it sends."""

    biased_positions = slice(None)
    _last_biased: tuple[MixingState, int, MixingState] | None = None

    def choose_bias(self, peer: int, state: MixingState) -> int:
        raise NotImplementedError

    def get_outgoing_state(self, peer: int, state: MixingState) -> MixingState | None:
        bias = self.choose_bias(peer, state) if state.round_index > 0 else 0
        if bias == 0:
            return state
        if self._last_biased is None or self._last_biased[:2] != (state, bias):
            self._last_biased = (state, bias, self._add_bias(state, bias))
        return self._last_biased[2]

    def _add_bias(self, state: MixingState, bias: int) -> MixingState:
        band = self.manifest.schedule.bands[state.round_index]
        codes = decode_codes(state.payload, self.context.layout.length, band).astype(np.int32)
        codes[self.biased_positions] += bias
        biased_codes = np.clip(codes, -band, band).astype(np.int8)
        return MixingState(state.vertex, state.round_index, encode_codes(biased_codes))
