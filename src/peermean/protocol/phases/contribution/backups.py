"""Copies of a holder's role at other holders, so that a lost disk loses no block.

A cheating dealer with F cheating holders leaves some block with one honest holder. Before that holder signs,
it sends its role to F + 2 of the dealer's other holders, encrypted under a key that derives from its key
file. A holder that lacks its role in a dealing of the manifest asks them for the copy and the header.
"""

from collections import Counter

import msgspec

from peermean.membership.roster import FAULT_BOUND
from peermean.protocol.core.dealers import remove_nonce
from peermean.protocol.core.step import Context, Handlers, ProtocolViolationError, Step
from peermean.protocol.dealing.records import DEALING_KEY_PREFIX, DealingStore, HeldRole, Holding
from peermean.protocol.dealing.scheme import PublicDealing
from peermean.protocol.manifest.model import Manifest
from peermean.protocol.phases.contribution.encryption import decrypt_backup, encrypt_backup
from peermean.protocol.phases.contribution.messages import BackupReply, BackupRequest, RoleBackup
from peermean.protocol.phases.contribution.rounds import require_member

BACKUP_COPY_COUNT = FAULT_BOUND + 2
MAX_BACKUP_SIZE = 300
MAX_BACKUPS_PER_ROLE = 4
"""Per dealer and holder. An honest holder signs another dealing only after a disk loss."""
MAX_REPLIES_PER_ROLE = 8

_role_decoder = msgspec.msgpack.Decoder(HeldRole)
_backups_decoder = msgspec.msgpack.Decoder(tuple[RoleBackup, ...])


class RoleBackups(Step):
    def __init__(self, context: Context, records: DealingStore) -> None:
        super().__init__(context)
        self._records = records
        self._scheme = records.scheme
        self._reply_counts: Counter[tuple[int, int]] = Counter()
        self._missing_digests: dict[int, set[bytes]] = {}
        self._fetched_dealings: dict[tuple[int, bytes], PublicDealing] = {}
        self._fetched_roles: dict[tuple[int, bytes], HeldRole] = {}

    def get_handlers(self) -> Handlers:
        return {
            RoleBackup: self._handle_backup,
            BackupRequest: self._handle_request,
            BackupReply: self._handle_reply,
        }

    def send_backup(self, dealing: PublicDealing, role: HeldRole) -> None:
        encrypted_role = encrypt_backup(self.context, dealing.digest, msgspec.msgpack.encode(role))
        backup_holders = self._list_other_holders(dealing.dealer)[:BACKUP_COPY_COUNT]
        self.context.multicast(backup_holders, RoleBackup(dealing.dealer, dealing.digest, encrypted_role))

    def restore_roles(self, manifest: Manifest) -> None:
        """Fetch each role that this member lacks in its neighbors' dealings in `manifest`."""
        dealers = (dealer for vertex in self.context.neighbors for dealer in manifest.list_dealers(vertex))
        for dealer in dealers:
            if self.context.own_index not in self._scheme.get_holders(dealer):
                continue
            digests = {
                digest
                for digest in manifest.get_dealing_digests(dealer)
                if (holding := self._records.load_holding(dealer, digest)) is None or holding.role is None
            }
            if digests:
                self._missing_digests[dealer] = digests
                self.context.multicast(self._list_other_holders(dealer), BackupRequest(dealer))

    def _list_other_holders(self, dealer: int) -> tuple[int, ...]:
        """Return them in cyclic order, starting after this member."""
        holders = self._scheme.get_holders(dealer)
        index = holders.index(self.context.own_index)
        return holders[index + 1 :] + holders[:index]

    def _require_holders(self, dealer: int, sender: int) -> None:
        for holder in (self.context.own_index, sender):
            require_member(holder, self._scheme.get_holders(dealer))

    def _load_backups(self, dealer: int, holder: int) -> tuple[RoleBackup, ...]:
        data = self.context.load(self._get_key(dealer, holder))
        return () if data is None else _backups_decoder.decode(data)

    def _handle_backup(self, sender: int, message: RoleBackup) -> None:
        self._require_holders(message.dealer, sender)
        backups = self._load_backups(message.dealer, sender)
        if any(backup.dealing_digest == message.dealing_digest for backup in backups):
            return
        if (
            len(message.dealing_digest) + len(message.encrypted_role) > MAX_BACKUP_SIZE
            or len(backups) >= MAX_BACKUPS_PER_ROLE
        ):
            raise ProtocolViolationError(
                f"a backup for dealer {message.dealer} exceeds the size or count limit"
            )
        self.context.store(self._get_key(message.dealer, sender), msgspec.msgpack.encode((*backups, message)))

    def _handle_request(self, sender: int, message: BackupRequest) -> None:
        dealer = message.dealer
        self._require_holders(dealer, sender)
        key = (remove_nonce(self.context.roster, dealer), sender)
        if self._reply_counts[key] < MAX_REPLIES_PER_ROLE:
            self._reply_counts[key] += 1
            dealing = self._records.load_dealing(dealer)
            header = None if dealing is None else dealing.header
            self.context.send(sender, BackupReply(dealer, header, self._load_backups(dealer, sender)))

    def _handle_reply(self, sender: int, message: BackupReply) -> None:
        dealer = message.dealer
        self._require_holders(dealer, sender)
        digests = self._missing_digests.get(dealer, set())
        if digests and message.header is not None:
            dealing = PublicDealing(self._scheme, dealer, message.header)
            if dealing.digest in digests:
                self._fetched_dealings[dealer, dealing.digest] = dealing
        for backup in message.backups[:MAX_BACKUPS_PER_ROLE]:
            if backup.dealing_digest in digests:
                plaintext = decrypt_backup(self.context, backup.dealing_digest, backup.encrypted_role)
                self._fetched_roles[dealer, backup.dealing_digest] = _role_decoder.decode(plaintext)
        for digest in sorted(digests):
            self._restore_role(dealer, digest)

    def _restore_role(self, dealer: int, digest: bytes) -> None:
        dealing = self._fetched_dealings.get((dealer, digest))
        role = self._fetched_roles.get((dealer, digest))
        if dealing is not None and role is not None:
            # The ciphertext authenticates the digest, under which this member verified the keys.
            self._missing_digests[dealer].remove(digest)
            self._records.add_restored_holding(Holding(dealing, role.role, role.get_block_keys()))

    def _get_key(self, dealer: int, holder: int) -> str:
        return f"{DEALING_KEY_PREFIX}RoleBackup/{remove_nonce(self.context.roster, dealer)}/{holder}"
