// Says what has become of the member's latest submission or withdrawal, and which one counts.
//
// Every text derives from the session's latest status, so none outlasts the state that it describes.

import { createElement, formatTime } from "./dom.js";
import { createGuidance, formatSessionLabel, getHostName, hasSubmitted, isLightMember } from "./guidance.js";

function describeRequest({ kind, file_name: fileName, is_standing: isStanding, requested_at: requestedAt }) {
  const subject = fileName === null ? `Your ${isStanding ? "standing " : ""}${kind}` : `“${fileName}”`;
  return `${subject} of ${formatTime(requestedAt)}`;
}

function formatSentence(text) {
  return text ? `${text[0].toUpperCase()}${text.slice(1).replace(/\.$/, "")}. ` : "";
}

export function describeRunningDuty() {
  return isLightMember() ? "Keep this computer on and peermean running." : "Keep your node running.";
}

/** Say nothing if the session has, or will have, no result that counts the input. */
function describeCountedInput(session) {
  const { committed_request: request, status, is_counted: isCounted } = session;
  if (status === "refused" || session.is_cancellation_pending) return "";
  if (isCounted === false) return "This result has no costs of yours.";
  const verb = status === "done" ? "is in this result" : "still counts";
  if (request && request.kind !== "withdrawal") return `${describeRequest(request)} ${verb}.`;
  if (!request && session.input_state === "pending") return "";
  return !request && hasSubmitted(session) ? `Your earlier submission ${verb}.` : "You have no submission.";
}

function createProgressGuidance(session) {
  const { latest_request: request, committed_request: committed } = session;
  const text =
    `${describeRequest(request)} is not confirmed yet. ${formatSentence(request.reason)}` +
    (session.status === "open" ? "" : "The session has closed, so it may be too late. ") +
    (committed && committed.kind !== "withdrawal"
      ? `Once confirmed, it replaces ${describeRequest(committed).replace(/^Your/, "your")}. `
      : "");
  const progress = createElement("progress", { value: request.progress, "aria-label": "Sending" });
  const advice = createElement("b", {}, request.may_switch_off ? "You may switch off." : describeRunningDuty());
  const title = request.is_blocked ? "Waiting." : request.state === "queued" ? "Queued." : "Sending.";
  return createGuidance(request.is_blocked ? "warning" : "info", title, text, null, advice, progress);
}

function createUnconfirmedGuidance({ latest_request: request }) {
  const text =
    `${describeRequest(request)} was still on its way at the close. This page will say whether it counts. ` +
    (request.may_switch_off ? "You may switch off." : describeRunningDuty());
  return createGuidance("warning", "Not confirmed.", text, request.reason);
}

function createLossGuidance(session) {
  const { latest_request: request } = session;
  const title = { dropped: "Too late.", replaced: "Replaced.", failed: "Failed." }[request.state];
  const text = `${describeRequest(request)} does not count. ${formatSentence(request.reason)}`;
  // The request of another copy is no earlier submission, and this one does not know its file.
  return createGuidance("error", title, text + (request.state === "replaced" ? "" : describeCountedInput(session)));
}

function createCommitGuidance(session, hasFurtherDuties) {
  const { latest_request: request, status } = session;
  const subject = request ? describeRequest(request) : "Your submission";
  if (status === "refused" || session.is_cancellation_pending || session.is_counted === false) return null;
  if (status === "done") return request && createElement("p", { class: "muted" }, `${subject} is in this result.`);
  const advice = hasFurtherDuties
    ? `More is due for this session. ${describeRunningDuty()}`
    : `You may switch ${isLightMember() ? "this computer" : "your node"} off.`;
  return createGuidance("success", "Committed.", `${subject} counts, if enough members submit. ${advice}`);
}

function createPendingGuidance() {
  const text =
    `Other members have not confirmed your latest submission or withdrawal, or not since ${getHostName()} ` +
    `started. One that they confirmed before still holds. ${describeRunningDuty()}`;
  return createGuidance("warning", "Pending.", text);
}

/** `hasFurtherDuties` means that a standing submission or a later pass awaits this member. */
export function createRequestGuidance(session, hasFurtherDuties) {
  const { latest_request: request, input_state: inputState } = session;
  if (["queued", "sending"].includes(request?.state)) return createProgressGuidance(session);
  if (request?.state === "unconfirmed") return createUnconfirmedGuidance(session);
  if (request && request.state !== "committed") return createLossGuidance(session);
  if (inputState === "pending") return session.finished_at === null && createPendingGuidance();
  if (request?.kind === "withdrawal")
    return createGuidance("info", "Withdrawn.", `${describeRequest(request)} holds, so you are not counted.`);
  return (request || inputState === "committed") && createCommitGuidance(session, hasFurtherDuties);
}

/** After a lost connection or a server error, the request may have been stored. */
export function isUncertain(error) {
  return error.status === 0 || error.status >= 500;
}

/** Return a value that changes with each request that is stored. */
export function getRequestKey({ latest_request: request }) {
  return request?.requested_at;
}

/** For a file that is not the latest request of `session`. After the close, it cannot become that. */
export function createRejectionGuidance({ fileName, error }, session) {
  if (!isUncertain(error)) {
    const title = `${fileName} ${session.status === "open" ? "cannot be" : "was not"} submitted.`;
    return createGuidance("error", title, `${describeCountedInput(session)}\n${error.message}`);
  }
  if (session.status !== "open")
    return createGuidance("error", `${fileName} was not submitted.`, describeCountedInput(session));
  return createGuidance("error", `${fileName} was not confirmed.`, error.message);
}

/** Return a text that stays true whatever happens to `session` afterwards. */
export function describeLateRejection({ fileName, error }, session) {
  const outcome = isUncertain(error)
    ? "was not confirmed. Check that session's “Your submission”."
    : "was not submitted. It replaced no earlier submission.";
  return `${formatSessionLabel(session)}: ${fileName} ${outcome}\n${error.message}`;
}
