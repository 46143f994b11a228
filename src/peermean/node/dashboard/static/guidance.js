// Turns the node's reasons and errors into what happened and what the member does next.

import { createBadge, createElement, createMessage, formatIdentifier } from "./dom.js";

const DOCTOR_ADVICE = "Ask your node's operator to run “peermean doctor” before the next session.";
const TERMS_ADVICE = "Review the terms above, and approve them to go on";
const LIGHT_KEY = "peermean-is-light";
const EXCLUSIONS = [
  [/^no input/, "You had no committed submission at the close. Submit before the next session closes."],
  [/^an earlier session/, "Another session has counted you for this topic and period. No action is needed."],
  [/^absent/, `Your node was offline or too slow when the session closed. ${DOCTOR_ADVICE}`],
  [/^omitted/, "Too many nodes near yours were offline to keep your costs private. No action is needed."],
  [/^invalid/, `Other nodes rejected the data that your node sent. ${DOCTOR_ADVICE}`],
];
const CANCELLATION_PATTERN = /^cancelled by its organizer$/;
const REFUSALS = [
  [CANCELLATION_PATTERN, "The organizer cancelled the session."],
  [/^too few inputs: (\d+) of the required (\d+).*/s, "Only $1 of the required $2 members submitted costs."],
  [/^too many members absent.*/s, "Too many nodes were offline to keep the members' costs private."],
];
const ERRORS = [
  [/^the bearer token is missing or wrong$/, "The API token is wrong or revoked. Ask your node's operator for one."],
  [
    /^this node lost data after it may have joined (session \w+).*/s,
    "Your node lost its stored data and cannot tell whether it already contributed to $1. A second " +
      "contribution could reveal your costs, so it accepts none. You can submit to the next session.",
  ],
  [/\. Review them with `peermean session terms`, and set approve_terms to \w+/, `. ${TERMS_ADVICE}`],
  [/^proposal \w+ awaits approvals$/, "Your request has arrived, and awaits the members' approvals."],
  [/^the policy .* share_earlier_results to false$/, "Your alliance does not share them with new members."],
  [/\bpass allow_repeat\b/, "tick allow_repeat"],
  [/run `peermean session withdraw`/, "click “Withdraw”"],
  [/\bmax_upload_bytes\b/, "the upload limit in bytes"],
  [/\bthe request body\b/, "the file"],
];
// Python's repr of the user's own text, a session ID, or a word that may name a parameter.
const TOKEN_PATTERN = /(?<!\w)'[^']*'|"[^"]*"|(?:session )?\b([0-9a-f]{64})\b|(\bset )?\b([a-z][a-z_]*)\b/g;

const sessionLabels = new Map();
const controlLabels = new Map([["allow_repeat", "Allow repeated data"]]);

/** The tab remembers the kind of member, for the messages about an app that has ended. */
export function setLightMember(isLight) {
  sessionStorage.setItem(LIGHT_KEY, isLight);
}

export function isLightMember() {
  return sessionStorage.getItem(LIGHT_KEY) === "true";
}

export function getHostName() {
  return isLightMember() ? "the app" : "your node";
}

export function describeSilence() {
  return `${formatIdentifier(getHostName())} does not answer.`;
}

/** Return the cause in a translated error that asks for an approval of terms, or null. */
export function findTermsRefusal(message) {
  return message.includes(TERMS_ADVICE) ? message.slice(0, message.indexOf(TERMS_ADVICE)) : null;
}

export function formatSessionLabel({ topic, period }) {
  return `${topic} · ${period}`;
}

export function describeStatus({ status, is_cancellation_pending }) {
  return is_cancellation_pending ? "cancelling" : status;
}

export function isCancelled({ status, reason }) {
  return status === "refused" && CANCELLATION_PATTERN.test(reason);
}

export function createSessionBadge(session) {
  return createBadge(describeStatus(session));
}

/** The holders can have an input of which this node has lost its copy. */
export function hasSubmitted({ has_input, input_state }) {
  return has_input || input_state === "committed";
}

/** Return the label of this member's input in the session list, or null if it has none. */
export function describeParticipation(session) {
  const { status, input_state, is_counted } = session;
  if (input_state === "pending") return "pending";
  const lossLabel = { dropped: "last change too late", failed: "last change failed" }[session.latest_request?.state];
  if (lossLabel && is_counted !== false && status !== "refused") return lossLabel;
  if (status === "open") return hasSubmitted(session) ? "submitted" : "not submitted";
  return is_counted === false ? "not counted" : null;
}

export function listSessionIds(message) {
  return [...message.matchAll(TOKEN_PATTERN)].map(([, sessionId]) => sessionId).filter(Boolean);
}

/** Make errors name `sessions` by topic and period. Missing sessions are ignored. */
export function registerSessions(sessions) {
  for (const session of sessions.filter(Boolean)) sessionLabels.set(session.id, formatSessionLabel(session));
}

/** Return the label of the control for the API parameter `name`, which errors use from now on. */
export function registerControl(name, label = formatIdentifier(name)) {
  controlLabels.set(name, label);
  return label;
}

/** Name sessions by topic and period, and parameters by their controls. Quoted text stays unchanged. */
export function translateError(message) {
  const text = ERRORS.reduce((result, [pattern, replacement]) => result.replace(pattern, replacement), message);
  const translated = text.replace(TOKEN_PATTERN, (token, sessionId, verb = "", word) => {
    if (sessionId) return sessionLabels.has(sessionId) ? `session ${sessionLabels.get(sessionId)}` : "the session";
    const isParameter = controlLabels.has(word) && (verb !== "" || word.includes("_"));
    return isParameter ? `${verb}“${controlLabels.get(word)}”` : token;
  });
  return translated.charAt(0).toUpperCase() + translated.slice(1);
}

export function createGuidance(severity, title, text, reason, ...actions) {
  const details = reason && createElement("details", {}, createElement("summary", {}, "Technical reason"), reason);
  return createMessage(severity, createElement("b", {}, title), " ", text, ...actions, details);
}

export function createDelayGuidance(session) {
  const isSaved = hasSubmitted(session) && session.input_state !== "pending";
  const ownInput = isSaved ? "Your submission is saved; do not send it again. " : "";
  const text =
    `The session continues by itself when enough nodes answer. ${ownInput}` +
    (isLightMember() ? "" : "Keep your node running. ") +
    "If this lasts, ask the organizer to contact the members that are offline.";
  return createGuidance("warning", "Waiting for other members.", text, session.reason);
}

export function createCancellationGuidance({ reason }) {
  const text =
    "The organizer has cancelled this session. It ends without a result as soon as enough nodes are online " +
    "to agree, unless they have already agreed to compute it. No action is needed.";
  return createGuidance("warning", "Cancellation pending.", text, reason);
}

/** `nextStep` says how to get a result for the period. */
export function createRefusalGuidance({ reason }, nextStep) {
  const [pattern, replacement] = REFUSALS.find(([candidate]) => candidate.test(reason)) ?? [];
  const cause = pattern ? reason.replace(pattern, replacement) : `${translateError(reason)}.`;
  return createGuidance("error", "Nothing was published.", `${cause} `, pattern && reason, nextStep);
}

/** Return null if the member was counted and its node holds its costs. */
export function createParticipationGuidance(result, memberName, hasOwnCosts) {
  if (result.counted.includes(memberName)) {
    const text =
      "Its stored data was lost or replaced, and it fetched this result from other members, who never " +
      "have your costs. Compare the download with your own file. The next session is not affected.";
    const title = `Your costs were counted, but ${getHostName()} no longer has them.`;
    return hasOwnCosts ? null : createGuidance("warning", title, text);
  }
  const reason = result.excluded[memberName];
  if (reason === undefined)
    return createGuidance("info", "You were not a member then.", "This result has been verified.");
  const advice = EXCLUSIONS.find(([pattern]) => pattern.test(reason))?.[1] ?? "";
  return createGuidance("warning", "Your costs are not in this result.", advice, reason);
}

export function createConnectionGuidance(lastContactTime) {
  const age = lastContactTime ? `This page shows its state at ${lastContactTime.toLocaleTimeString()}. ` : "";
  const advice = isLightMember()
    ? "Start peermean again, and it opens a new page. Committed submissions count even while it is off."
    : "Start or resume the node (“peermean node run”), or check your tunnel to it. The page reconnects by " +
      "itself. Committed submissions count even while it is off.";
  return createGuidance("error", describeSilence(), age + advice);
}
