"""The HTTP API through which a node serves its owner. `owner/endpoints.py` describes each route."""

import asyncio
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from functools import partial
from http import HTTPStatus

import msgspec
from aiohttp import web
from prometheus_client import CONTENT_TYPE_LATEST

from peermean.api.documents import (
    AnnouncementQuery,
    CreatedSession,
    Health,
    NodeQuery,
    ReportQuery,
    RosterQuery,
    ScheduleList,
    ScheduleQuery,
    TopicQuery,
)
from peermean.api.input_headers import InputHeaders
from peermean.api.monitoring import AlertList, LinkedMemberList
from peermean.api.proposals import InvitationQuery, ProposalList, ProposalQuery
from peermean.node.dashboard.routes import mount_dashboard
from peermean.node.http.announcements import read_announcement
from peermean.node.http.arrivals import TRACKER_KEY
from peermean.node.http.metrics import render_metrics
from peermean.node.http.middleware import create_authentication, translate_errors
from peermean.node.http.openapi import build_openapi_document
from peermean.node.http.participation import build_participation_report
from peermean.node.http.routing import ServerRequest, add_routes, create_api_application
from peermean.node.monitoring.linked_members import is_member_ready, list_linked_members
from peermean.node.node import SOFTWARE_VERSION, Node
from peermean.node.owner.invitations import InvitationService
from peermean.node.owner.proposals import ProposalService
from peermean.node.owner.sessions import SessionService
from peermean.owner.endpoints import ENDPOINTS
from peermean.owner.handlers import MemberHandlers
from peermean.owner.inputs import InputRequest
from peermean.owner.requests import Request, Response
from peermean.protocol.proposals.frames import Verdict


def create_application(node: Node, is_stopping: Callable[[], bool]) -> web.Application:
    application = create_api_application(
        [create_authentication(node.config), translate_errors], node.config.max_upload_bytes
    )
    handlers = _Handlers(node, is_stopping)
    add_routes(application, ENDPOINTS, partial(getattr, handlers))
    mount_dashboard(application)
    return application


class _Handlers(MemberHandlers):
    """The operations of `ENDPOINTS` that need a node."""

    _sessions: SessionService

    def __init__(self, node: Node, is_stopping: Callable[[], bool]) -> None:
        super().__init__(node.sessions, node.figures, node.passes)
        self._node = node
        self._is_stopping = is_stopping
        self._proposals = ProposalService(node.engines, node.sessions.wait_until_durable)
        self._invitations = InvitationService(node.engines)
        self._large_announcement_semaphore = asyncio.Semaphore(1)
        """Separate, so that no submission waits for an announcement's solver or replication."""

    async def get_health(self, request: ServerRequest) -> object:
        health = Health("stopping") if self._is_stopping() else self._node.get_health()
        if health.status == "ready":
            return health
        document = {"status": health.status, "error": f"the node is not ready: {health.status}"}
        return Response.from_result(document)._replace(status=HTTPStatus.SERVICE_UNAVAILABLE)

    async def get_metrics(self, request: ServerRequest) -> object:
        return Response(render_metrics(self._node), CONTENT_TYPE_LATEST)

    async def get_openapi(self, request: ServerRequest) -> object:
        return build_openapi_document(SOFTWARE_VERSION)

    async def get_node(self, request: ServerRequest) -> object:
        node = await self._node.describe(request.parse_query(NodeQuery).own_costs)
        return msgspec.structs.replace(node, token_role=request.role)

    async def list_alerts(self, request: ServerRequest) -> object:
        return AlertList(self._node.alerts.list_alerts())

    async def list_linked_members(self, request: ServerRequest) -> object:
        members = await list_linked_members(self._node.engines, self._node.clock)
        return LinkedMemberList(members)

    async def get_report(self, request: ServerRequest) -> object:
        session_count = request.parse_query(ReportQuery).sessions
        delays = self._node.delays.count_delays()
        is_ready = partial(is_member_ready, self._node.engines, self._node.clock)
        return await build_participation_report(self._sessions, session_count, delays, is_ready)

    async def create_session(self, request: ServerRequest) -> object:
        query = request.parse_query(AnnouncementQuery)
        async with request.receive_upload(self._large_announcement_semaphore) as data:
            spec = await read_announcement(data, query, self._sessions)
            session_id = await self._sessions.announce_session(
                spec, request.check_connected, query.allow_repeat, is_manual=True
            )
        return CreatedSession(session_id)

    async def close_session(self, request: ServerRequest) -> object:
        await self._sessions.close_session(request.session_id)
        return self._sessions.get_session(request.session_id)

    async def cancel_session(self, request: ServerRequest) -> object:
        await self._sessions.cancel_session(request.session_id)
        return self._sessions.get_session(request.session_id)

    async def get_turnout(self, request: ServerRequest) -> object:
        return await self._node.turnout.estimate_turnout(request.session_id)

    async def schedule_topic(self, request: ServerRequest) -> object:
        query = request.parse_query(ScheduleQuery)
        return await self._node.schedules.save_schedule(request.session_id, query)

    async def list_schedules(self, request: ServerRequest) -> object:
        store = self._node.schedules
        return ScheduleList(list(map(store.describe_schedule, store.list_schedules())))

    async def unschedule_topic(self, request: ServerRequest) -> object:
        await self._node.schedules.delete_schedule(request.parse_query(TopicQuery).topic)
        return await self.list_schedules(request)

    async def fetch_earlier_results(self, request: ServerRequest) -> object:
        return await self._node.earlier_results.fetch_results()

    async def get_roster(self, request: ServerRequest) -> object:
        version = request.parse_query(RosterQuery).version
        return self._node.earlier_results.get_roster(version).document

    async def list_proposals(self, request: ServerRequest) -> object:
        return ProposalList(await self._proposals.list_proposals())

    async def create_proposal(self, request: ServerRequest) -> object:
        async with request.receive_upload() as data:
            return await self._proposals.propose_changes(data)

    async def get_proposal(self, request: ServerRequest) -> object:
        wait_seconds = request.parse_query(ProposalQuery).wait
        return await self._proposals.get_proposal(request.session_id, wait_seconds)

    async def approve_proposal(self, request: ServerRequest) -> object:
        return await self._proposals.give_verdict(request.session_id, Verdict.APPROVAL)

    async def veto_proposal(self, request: ServerRequest) -> object:
        return await self._proposals.give_verdict(request.session_id, Verdict.VETO)

    async def create_invitation(self, request: ServerRequest) -> object:
        invitation = self._invitations.create_invitation(request.parse_query(InvitationQuery).name)
        await self._sessions.wait_until_durable()
        return invitation

    @contextmanager
    def _track_input_request(self, request: Request) -> Iterator[InputRequest]:
        assert isinstance(request, ServerRequest)
        with self._node.alerts.watch_request(request.session_id):
            earliest_time, latest_time = request.raw.app[TRACKER_KEY].bound_start_time(request.raw)
            headers = InputHeaders.parse(request.headers)
            yield InputRequest(latest_time, request.check_connected, latest_time - earliest_time, headers)
