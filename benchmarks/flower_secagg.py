"""Flower's SecAgg+ on the same sum as a mean session: a cost and a presence flag per lane and member.

Flower is not a dependency of peermean, so this runs in its own virtual environment:

    python3 -m venv build/flower && build/flower/bin/pip install flwr==1.42.0 msgspec
    PYTHONPATH=src build/flower/bin/python benchmarks/flower_secagg.py --members 1000

Flower's own server workflow and client mod run in one process and exchange serialized protobuf messages.
There are no sockets, TLS or storage, which favors Flower. SecAgg+ checks no inputs and trusts its server to
report the sum; `--cheater` shows what one client can do.
"""

import argparse
import json
import logging
import time

import numpy as np
from flwr.app import ConfigRecord, Context, Message, RecordDict
from flwr.client.mod import secaggplus_mod
from flwr.common import Code, FitRes, Status, bytes_to_ndarray, ndarray_to_bytes, ndarrays_to_parameters
from flwr.common.secure_aggregation.secaggplus_constants import RECORD_KEY_CONFIGS, Key
from flwr.common.serde import recorddict_from_proto, recorddict_to_proto
from flwr.compat.common import recorddict_compat
from flwr.proto.recorddict_pb2 import RecordDict as RecordDictProto
from flwr.server import LegacyContext
from flwr.server.compat.grid_client_proxy import GridClientProxy
from flwr.server.strategy import FedAvg
from flwr.server.workflow import SecAggPlusWorkflow
from flwr.server.workflow.constant import MAIN_CONFIGS_RECORD, MAIN_PARAMS_RECORD
from flwr.server.workflow.constant import Key as WorkflowKey
from flwr.supercore.task_identity import TaskIdentity

from peermean.testing.freight import Market, generate_market

MODULUS = 2**32  # The largest that Flower's mask generator supports.
CLIPPING_RANGE = 1.0


def create_context(node_id: int) -> Context:
    return Context(run_id=1, node_id=node_id, node_config={}, state=RecordDict(), run_config={})


class LocalGrid:
    """Delivers the workflow's messages to in-process clients, and meters their CPU time and bytes."""

    def __init__(self, vectors: list[np.ndarray], has_cheater: bool) -> None:
        self._vectors = dict(enumerate(vectors, start=2))
        self._cheater_id = min(self._vectors) if has_cheater else None
        self.contexts = {node_id: create_context(node_id) for node_id in self._vectors}
        self.client_cpu_seconds = 0.0
        self.client_bytes_sent = 0
        self.server_bytes_sent = 0

    def send_and_receive(self, messages: list[Message], timeout: float | None = None) -> list[Message]:
        replies = []
        for message in messages:
            request = recorddict_to_proto(message.content).SerializeToString()
            start = time.process_time()
            response = self._run_client(message, request)
            self.client_cpu_seconds += time.process_time() - start
            self.server_bytes_sent += len(request)
            self.client_bytes_sent += len(response)
            replies.append(
                Message(recorddict_from_proto(RecordDictProto.FromString(response)), reply_to=message)
            )
        return replies

    def _run_client(self, message: Message, request: bytes) -> bytes:
        node_id = message.metadata.dst_node_id
        message.content = recorddict_from_proto(RecordDictProto.FromString(request))
        reply = secaggplus_mod(message, self.contexts[node_id], self._provide_input)
        if node_id == self._cheater_id:
            _shift_masked_input(reply.content.config_records[RECORD_KEY_CONFIGS])
        return recorddict_to_proto(reply.content).SerializeToString()

    def _provide_input(self, message: Message, context: Context) -> Message:
        parameters = ndarrays_to_parameters([self._vectors[context.node_id]])
        result = FitRes(Status(Code.OK, ""), parameters, num_examples=1, metrics={})
        return Message(recorddict_compat.fitres_to_recorddict(result, keep_input=False), reply_to=message)


def _shift_masked_input(record: ConfigRecord) -> None:
    """Add an eighth of the modulus to the costs in a client's masked vector."""
    if Key.MASKED_PARAMETERS in record:
        weight, encoded_vector = record[Key.MASKED_PARAMETERS]
        vector = bytes_to_ndarray(encoded_vector).astype(np.int64)
        vector[: len(vector) // 2] += MODULUS // 8
        record[Key.MASKED_PARAMETERS] = [weight, ndarray_to_bytes(vector % MODULUS)]


def encode_input(market: Market, member_index: int) -> np.ndarray:
    """Scale each cost by its lane's maximum, to use the quantization range evenly."""
    submission = market.get_submission(member_index)
    return np.concatenate([submission.costs / market.maximum_costs, submission.present])


def run_workflow(grid: LocalGrid, share_count: int) -> np.ndarray:
    """Return the mean of the clients' vectors."""
    TaskIdentity.run_id = TaskIdentity.task_id = TaskIdentity.node_id = 1
    context = LegacyContext(create_context(1), strategy=FedAvg())
    for node_id in grid.contexts:
        context.client_manager.register(GridClientProxy(node_id, grid, run_id=1))
    context.state.config_records[MAIN_CONFIGS_RECORD] = ConfigRecord({WorkflowKey.CURRENT_ROUND: 1})
    context.state.array_records[MAIN_PARAMS_RECORD] = recorddict_compat.parameters_to_arrayrecord(
        ndarrays_to_parameters([]), keep_input=True
    )
    workflow = SecAggPlusWorkflow(
        share_count,
        reconstruction_threshold=share_count // 2 + 1,
        max_weight=1,
        clipping_range=CLIPPING_RANGE,
        quantization_range=MODULUS >> len(grid.contexts).bit_length(),  # The finest whose sum cannot wrap.
        modulus_range=MODULUS,
    )
    workflow(grid, context)
    return context.state.array_records[MAIN_PARAMS_RECORD].to_numpy_ndarrays()[0]


def compute_worst_error_cents(market: Market, member_count: int, mean_vector: np.ndarray) -> float:
    expected = market.compute_expected(range(member_count))
    scaled_sums, counts = np.split(mean_vector * member_count, 2)
    is_served = expected.counts > 0
    means = (scaled_sums * market.maximum_costs)[is_served] / np.rint(counts[is_served])
    return float(np.abs(means - expected.sums[is_served] / expected.counts[is_served]).max())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--members", type=int, default=1000)
    parser.add_argument("--lanes", type=int, default=2000)
    parser.add_argument("--shares", type=int, default=9, help="neighbors per client, plus one")
    parser.add_argument("--cheater", action="store_true", help="one client alters its masked vector")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    logging.getLogger("flwr").setLevel(logging.ERROR)

    member_count = arguments.members
    market = generate_market(member_count, arguments.lanes, arguments.seed)
    grid = LocalGrid([encode_input(market, index) for index in range(member_count)], arguments.cheater)
    start = time.process_time()
    mean_vector = run_workflow(grid, arguments.shares)
    report = {
        **vars(arguments),
        "client_cpu_ms": 1000 * grid.client_cpu_seconds / member_count,
        "client_bytes_sent": grid.client_bytes_sent / member_count,
        "server_cpu_seconds": time.process_time() - start - grid.client_cpu_seconds,
        "server_bytes_sent": grid.server_bytes_sent,
        "worst_error_cents": compute_worst_error_cents(market, member_count, mean_vector),
    }
    print(json.dumps(report))


if __name__ == "__main__":
    main()
