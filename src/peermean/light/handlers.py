"""The operations of `ENDPOINTS` for a light member, in its app and in the process of a command."""

from functools import partial
from importlib.metadata import version

import msgspec

from peermean.api.config import NodeConfig
from peermean.api.documents import SUBMISSION_MEDIA_TYPE, NodeInfo, RosterInfo, RosterQuery
from peermean.api.input_headers import InputHeaders
from peermean.api.proposals import ProposalRequest
from peermean.errors import ForbiddenError, InvalidInputError, NotFoundError
from peermean.files.costs.approved_terms import Upload
from peermean.files.costs.file_records import SavedOptionStore
from peermean.files.review.preview import preview_layout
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

    async def preview_layout(self, request: Request) -> object:
        options = request.parse_submission_query()[0]
        spec = await self._sessions.fetch_spec(request.session_id)
        saved = SavedOptionStore(self._process.store).read_saved_options(spec.topic)
        async with request.receive_upload() as data:
            return await self._sessions.run_isolated(partial(preview_layout, data, spec, options, saved))

    async def preview_input(self, request: Request) -> object:
        options, allow_repeat = request.parse_submission_query()
        async with request.receive_upload() as data:
            upload = Upload(request.session_id, data, options, is_dry_run=True)
            return await self._sessions.preview_file(upload, allow_repeat)

    async def submit_input(self, request: Request) -> object:
        options, allow_repeat = request.parse_submission_query()
        is_encoded = request.headers.get("Content-Type") == SUBMISSION_MEDIA_TYPE
        async with request.receive_upload() as data:
            upload = Upload(request.session_id, data, options, is_encoded)
            return await self._sessions.submit_input(
                upload, allow_repeat, request.start_time, InputHeaders.parse(request.headers)
            )

    async def withdraw_input(self, request: Request) -> object:
        wait_seconds = InputHeaders.parse(request.headers).wait_seconds
        return await self._sessions.withdraw_input(request.session_id, request.start_time, wait_seconds)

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
