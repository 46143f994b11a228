"""Two disjoint shards, and each member's roles. Issuers, groups and proposers are never paused."""

import random

from peermean.crypto.sharing.parameters import GROUP_SIZE, GROUP_THRESHOLD, GROUPS_PER_SHARD, SHARE_COUNT

SHARDS = (range(SHARE_COUNT), range(SHARE_COUNT, 2 * SHARE_COUNT))


class Topology:
    def __init__(self, settings, seed):
        generator = random.Random(seed)
        members = range(settings.member_count)
        self.paused = set(generator.sample(members, round(settings.paused_share * len(members))))
        self.live = [member for member in members if member not in self.paused]
        self.submitters = generator.sample(self.live, settings.entry_count)
        shuffled = generator.sample(self.live, len(self.live))
        self.issuers = dict(zip(shuffled, shuffled[1:] + shuffled[:1], strict=True))
        self._verifier_count = settings.verifier_count

    def select_verifiers(self, member):
        """Return members of one group of the home shard, the live ones first."""
        for index in range(member // 2, member // 2 + GROUPS_PER_SHARD):
            start = index % GROUPS_PER_SHARD * GROUP_SIZE
            group = sorted(SHARDS[member % 2][start : start + GROUP_SIZE], key=self.paused.__contains__)
            if self.paused.isdisjoint(group[:GROUP_THRESHOLD]):
                return group[: self._verifier_count]
        raise ValueError("no group has enough live members")

    def list_entry_peers(self, member):
        """Return the members to which `member` sends first, as a submitter or as an issuer."""
        peers = set()
        for submitter in self.submitters:
            if member == submitter:
                peers.update(SHARDS[member % 2], [self.issuers[member]])
            if member == self.issuers[submitter]:
                peers.update(SHARDS[1 - submitter % 2], self.select_verifiers(submitter))
        return peers
