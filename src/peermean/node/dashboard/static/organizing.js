// An organizer's actions on a session: count, close, cancel, and announce a period from it.

import { announceSession, findActiveSession, getSpec, requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createNote,
  createToolbar,
  replaceChildren,
  showNotice,
} from "./dom.js";
import { formatSessionLabel } from "./guidance.js";
import { COPY_ROUTE, SESSION_ROUTE } from "./routes.js";

/** Open the announced session, unless the organizer has left the view of `origin` in the meantime. */
export function showAnnouncedSession(origin, sessionId, label) {
  const href = SESSION_ROUTE + sessionId;
  if (origin.isConnected) location.hash = href;
  else showNotice("success", createElement("a", { href }, label), " was announced.");
}

function createTurnoutButton(session, output) {
  return createActionButton("Count submissions", output, async () => {
    const turnout = await requestJson(`/sessions/${session.id}/turnout`);
    const text =
      `About ${turnout.submitted_count} of ${turnout.member_count} members have submitted, and about ` +
      `${turnout.unreachable_count} did not answer, as of ${new Date().toLocaleTimeString()}.`;
    output.replaceChildren(createNote(text));
  });
}

export function createOrganizerCard(session) {
  const output = createElement("div");
  const subject = formatSessionLabel(session);
  function createButton(label, resource, question) {
    async function sendAction() {
      if (confirm(`${subject}: ${question} This cannot be undone.`))
        await requestJson(`/sessions/${session.id}/${resource}`, { method: "POST" });
    }
    return createActionButton(label, output, sendAction, { subject });
  }
  const toolbar = createToolbar(
    session.status === "open" && [
      createTurnoutButton(session, output),
      createButton(
        "Close the session",
        "close",
        "End the submissions of all members and compute the result?",
      ),
    ],
    createButton("Cancel the session", "cancel", "End this session without a result for all members?"),
  );
  return createCard(
    "Organizer",
    session.status === "open" && createNote("Closing computes the result. Cancelling publishes nothing."),
    toolbar,
    output,
  );
}

export function createNextPeriodButton(session) {
  const onclick = () => (location.hash = COPY_ROUTE + session.id);
  return createElement("button", { onclick }, "Announce the next period");
}

/** Return the element that says how a refused session's period gets a result, and `refresh()`. */
export function createStepAfterRefusal(session, isOrganizer) {
  const output = createElement("div");
  const subject = formatSessionLabel(session);
  async function announceAgain() {
    const { closes_at: closesAt } = await getSpec(session);
    const query = { copy_from: session.id, period: session.period };
    if (1000 * closesAt > Date.now()) query.closes_at = new Date(1000 * closesAt).toISOString();
    else if (closesAt && !confirm(`The closing time of ${subject} has passed. Announce it without one?`))
      return;
    showAnnouncedSession(element, await announceSession(query), subject);
  }
  const element = createElement(
    "span",
    {},
    isOrganizer
      ? [
          "Members can submit their files to a new session. ",
          createActionButton("Announce this period again", output, announceAgain, { subject }),
          output,
        ]
      : "Ask the organizer to announce this period again, then submit your file there.",
  );
  let successorId = null;

  async function refresh() {
    // The page's header reports a node that does not answer.
    const successor = await findActiveSession(session).catch(() => null);
    if (!successor || successor.id === successorId) return;
    successorId = successor.id;
    const href = SESSION_ROUTE + successorId;
    replaceChildren(element, createElement("a", { href }, "Go to this period's new session."));
  }

  return { element, refresh };
}
