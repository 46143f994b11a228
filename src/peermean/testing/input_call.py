"""An owner's submission or withdrawal on a simulated node, which is answered as the HTTP API answers it."""

from collections.abc import Callable
from dataclasses import dataclass

from peermean.errors import PeermeanError, UnavailableError
from peermean.protocol.engine.owner_api import OwnerApi
from peermean.testing.simulated_node import SimulatedNode


@dataclass
class InputCall:
    """A submission or a withdrawal. It never ends if its node crashes."""

    has_ended: bool = False
    error: PeermeanError | None = None

    @property
    def is_acknowledged(self) -> bool:
        return self.has_ended and self.error is None


def start_input_call(
    node: SimulatedNode,
    session_id: str,
    send_request: Callable[[], object],
    on_response: Callable[[bool], None] = lambda is_accepted: None,
    owner: OwnerApi | None = None,
) -> InputCall:
    """`on_response` is called only for a definite answer, with whether that is a success.

    `owner` is that of the session's engine, if the node runs several.
    """
    call = InputCall()

    def end_call(error: PeermeanError | None) -> None:
        call.has_ended, call.error = True, error
        if not isinstance(error, UnavailableError) or "is unchanged" in str(error):
            on_response(error is None)

    def handle_verdict(error: PeermeanError | None) -> None:
        if node.host is not None:
            node.host.call_when_durable(lambda: end_call(error))

    def run_request() -> None:
        try:
            send_request()
        except PeermeanError as error:
            call.has_ended, call.error = True, error
            on_response(False)
        else:
            (owner or node.engine.owner).call_when_input_confirmed(session_id, handle_verdict)

    node.execute(node.host, run_request)
    return call
