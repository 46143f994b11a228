"""Frame filters and queries for the tests of the engine."""

from peermean.protocol.chain.transitions import SessionStage
from peermean.protocol.core.frames import Direct, Gossip, Relayed
from peermean.protocol.instance.endpoint import decode_message

MEMBER_COUNT = 12
MEMBERS = list(range(MEMBER_COUNT))
MEMBER = 5
OTHERS = [member for member in MEMBERS if member != MEMBER]


def get_frame_name(network, data):
    frame = network.get_engine(0).decode_frame(data)
    return type(
        decode_message(frame.body) if isinstance(frame, Direct | Gossip | Relayed) else frame
    ).__name__


def drop_frames(network, frame_name, source=None):
    """Return a function that ends the dropping."""
    return network.simulation.drop_frames(
        lambda sender, _, data: source in (None, sender) and get_frame_name(network, data) == frame_name
    )


def run_on_member(network, member, action):
    node = network.simulation.nodes[member]
    node.execute(node.host, lambda: action(node.engine))


def get_stage(network, member, session_id):
    state = network.get_engine(member).chain.sessions.states.get(bytes.fromhex(session_id))
    return state and state.stage


def wait_for_stage(network, session_id, stage=SessionStage.OPEN):
    members = network.simulation.list_live_members()
    network.simulation.run_until(
        lambda: all(get_stage(network, item, session_id) is stage for item in members)
    )


def get_input_state(network, session_id, member=MEMBER):
    return network.get_status(member, session_id).input_state


def get_slot_number(network, session_id):
    return network.get_engine(0).lifecycle.registry.get_record(bytes.fromhex(session_id)).slot_number


def close_without_decision(network, *session_ids):
    """Let every member get the snapshots of `session_ids`. Return a function that lets the chain continue."""
    agreements = [network.get_engine(member).chain.head.agreement for member in network.members]
    for agreement in agreements:
        agreement.update_state = lambda: None
    for session_id in session_ids:
        network.close_session(session_id)
    pools = [network.get_engine(member).chain.pool for member in network.members]
    network.simulation.run_until(
        lambda: all(pool.is_complete(bytes.fromhex(key)) for pool in pools for key in session_ids)
    )

    def resume_chain():
        for member, agreement in enumerate(agreements):
            del agreement.update_state
            run_on_member(network, member, lambda engine: engine.chain.queue_update())

    return resume_chain
