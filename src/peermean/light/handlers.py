"""The operations of `ENDPOINTS` for a light member, in its app and in the process of a command."""

from importlib.metadata import version

import msgspec

from peermean.api.config import NodeConfig
from peermean.api.documents import NodeInfo, RosterInfo, RosterQuery
from peermean.api.proposals import ProposalRequest
from peermean.errors import ForbiddenError, InvalidInputError, NotFoundError
from peermean.light.automatic_inputs import AutomaticLightSessions
from peermean.light.process import LightProcess
from peermean.light.rotation import propose_rotation
from peermean.owner.automation.actions import ActionGuard
from peermean.owner.endpoints import ENDPOINTS
from peermean.owner.handlers import MemberHandlers
from peermean.owner.passes.follower import PassFollower
from peermean.owner.requests import Request
from peermean.owner.result_figures import FigureCache

SOFTWARE_VERSION = version("peermean")


class LightHandlers(MemberHandlers):
    _sessions: AutomaticLightSessions

    def __init__(
        self,
        process: LightProcess,
        sessions: AutomaticLightSessions,
        config: NodeConfig,
        guard: ActionGuard = lambda _, action: action,
    ) -> None:
        self.passes = PassFollower(sessions, process.identity, config.standing_submissions, guard)
        super().__init__(sessions, FigureCache(sessions, process.store, SOFTWARE_VERSION), self.passes)
        self._process = process

    async def handle_request(self, operation: str, request: Request) -> object:
        if not hasattr(self, operation):
            route = next(f"{item.method} {item.path}" for item in ENDPOINTS if item.operation == operation)
            raise ForbiddenError(f"{self._process.identity.name} is a light member, and {route} needs a node")
        return await getattr(self, operation)(request)

    async def get_node(self, request: Request) -> NodeInfo:
        roster, notice = self._process.rosters.latest, self._process.rosters.find_upgrade_notice()
        return NodeInfo(
            name=self._process.identity.name,
            version=SOFTWARE_VERSION,
            ready=True,
            is_organizer=False,
            storage_error=None,
            warnings=[notice.message] if notice else [],
            rosters=[RosterInfo(roster.version, roster.roster_id.hex(), roster.member_count)],
            neighbors={},
            is_light=True,
        )

    async def fetch_earlier_results(self, request: Request) -> object:
        return await self._sessions.fetch_earlier_results()

    async def get_roster(self, request: Request) -> object:
        if (number := request.parse_query(RosterQuery).version) > self._process.rosters.latest.version:
            raise NotFoundError(f"this member has no roster version {number}")
        return (await self._process.rosters.load_version(number)).document

    async def create_proposal(self, request: Request) -> object:
        async with request.receive_upload() as data:
            try:
                changes = msgspec.json.decode(data, type=ProposalRequest)
            except msgspec.DecodeError as error:
                raise InvalidInputError(f"invalid proposal: {error}") from error
        return await propose_rotation(self._process, changes)
