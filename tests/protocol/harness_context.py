"""The part of `Context` that the in-memory networks of the step tests share."""

TICK_SECONDS = 0.08
HEDGE_TICKS = 1.5


class HarnessContext:
    """A subclass provides `is_down` and `call_after_ticks`."""

    def __init__(self, network, index, identity):
        self.network = network
        self.roster = network.roster
        self.identity = identity
        self.own_index = index
        self.neighbors = self.roster.neighbors[index]
        self.observations = []

    def send(self, peer, message):
        self.network.send_message(self.own_index, peer, message)

    def multicast(self, peers, message):
        for peer in peers:
            self.send(peer, message)

    def broadcast(self, message, origin):
        self.multicast(self.neighbors, message)

    def start_generation(self):
        pass

    def is_suspected(self, peer):
        return self.is_down(peer)

    def list_down_neighbors(self):
        return list(filter(self.is_down, self.neighbors))

    def get_monotonic_seconds(self):
        return self.network.now * TICK_SECONDS

    def get_round_trip_seconds(self):
        return HEDGE_TICKS * TICK_SECONDS

    def call_later(self, delay_seconds, callback):
        self.call_after_ticks(delay_seconds / TICK_SECONDS, callback)

    def call_after_round_trips(self, round_trip_count, callback):
        self.call_later(round_trip_count * self.get_round_trip_seconds(), callback)

    def call_soon(self, callback):
        self.call_after_ticks(0, callback)

    def generate_random_bytes(self, size):
        return self.network.random.randbytes(size)

    def record_observation(self, member, description):
        self.observations.append((member, description))
