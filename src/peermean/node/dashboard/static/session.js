// The view of one session: its progress, and the upload form or the result.

import { getSpec } from "./api.js";
import {
  createAsyncContainer,
  createBadge,
  createElement,
  createMessage,
  createNote,
  formatIdentifier,
  formatInteger,
  formatTime,
  replaceChildren,
} from "./dom.js";
import { createEvidenceCard } from "./evidence.js";
import { createResultCards } from "./result.js";
import { createOwnInputCard, createUploadCard } from "./upload.js";

const PHASES = [
  "submission",
  "queued",
  "contribution",
  "agreement",
  "mixing",
  "audit",
  "lanes",
  "prices",
  "finished",
];
const SHORT_ID_LENGTH = 12;

function createProgress(session) {
  const currentIndex = PHASES.indexOf(session.phase);
  const createStep = (phase, index) =>
    createElement(
      "li",
      { class: index < currentIndex && "complete", "aria-current": index === currentIndex && "step" },
      formatIdentifier(phase),
    );
  return createElement("ol", { class: "progress", "aria-label": "Progress" }, PHASES.map(createStep));
}

function createHeader(session) {
  const isFinal = session.finished_at !== null;
  return [
    createElement("h1", {}, `${session.topic} · ${session.period} `, createBadge(session.status)),
    createNote(
      "Session ",
      createElement("code", { title: session.id }, session.id.slice(0, SHORT_ID_LENGTH)),
      ` · roster ${session.roster_version}`,
      isFinal && ` · finished ${formatTime(session.finished_at)}`,
    ),
    !isFinal && createProgress(session),
    session.reason && createMessage(session.status === "refused" ? "error" : "warning", session.reason),
  ];
}

async function createBody(session, getState, onSubmit) {
  if (session.status === "refused") {
    return [
      createNote("Nothing was published. Your file can be submitted again."),
      createEvidenceCard(session, {}),
    ];
  }
  const spec = await getSpec(session);
  if (session.status === "done") return createResultCards(session, spec, getState);
  if (session.status !== "open") return createNote("Submissions are closed.");
  const deadline = spec.closes_at
    ? `closes ${formatTime(spec.closes_at)}`
    : "open until the organizer closes it";
  const summary = createNote(`${formatInteger(spec.lanes.length)} lanes; ${deadline}.`);
  return [summary, await createUploadCard(session, spec, getState().node.is_organizer, onSubmit)];
}

export function createSessionView(sessionId) {
  const [header, body, ownInput] = Array.from({ length: 3 }, () => createElement("div"));
  let latestState = null;
  let renderedSession = null;

  function renderOwnInput(session) {
    replaceChildren(ownInput, session.finished_at === null && createOwnInputCard(session));
  }

  /** The body is replaced only when the status changes, which preserves a half-filled form. */
  function update(state) {
    latestState = state;
    const session = state.sessions.find(({ id }) => id === sessionId);
    replaceChildren(
      header,
      session ? createHeader(session) : createNote("The node does not know this session yet."),
    );
    if (!session) return;
    const hasNewStatus = session.status !== renderedSession?.status;
    if (hasNewStatus) {
      const onSubmit = () => renderOwnInput({ ...renderedSession, has_input: true });
      body.replaceChildren(createAsyncContainer(() => createBody(session, () => latestState, onSubmit)));
    }
    if (hasNewStatus || session.has_input !== renderedSession.has_input) renderOwnInput(session);
    renderedSession = session;
  }

  return { element: createElement("div", { class: "stack" }, header, body, ownInput), update };
}
