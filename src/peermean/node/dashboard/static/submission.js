// The card with the member's stored submission. It follows changes from any client of the node.

import { getSpec, requestChangedJson, sendInputRequest } from "./api.js";
import {
  createActionButton,
  createCard,
  createCostFormatter,
  createElement,
  createNote,
  createToolbar,
  formatInteger,
  replaceChildren,
} from "./dom.js";
import { formatSessionLabel, getHostName } from "./guidance.js";
import { getRequestKey } from "./request-state.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;

/** A rate per mile exposes a wrong column sooner than a cost does. */
function addRates(spec, lanes) {
  const milesByLane = new Map(spec.lanes.map(({ lane, attributes }) => [lane, attributes?.miles]));
  return lanes.map((row) => ({
    ...row,
    rate: milesByLane.get(row.lane) > 0 ? row.cost / milesByLane.get(row.lane) : null,
  }));
}

export function createLaneTable(spec, lanes) {
  const [isProfit, rows] = [spec.objective?.type === "profit", addRates(spec, lanes)];
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    { title: isProfit ? "Preferred price" : "Cost", key: "cost", format: createCostFormatter(spec) },
    rows.some(({ rate }) => rate !== null) && {
      title: "Per mile",
      key: "rate",
      format: createCostFormatter({ ...spec, decimals: 2 }),
    },
    rows[0]?.volume != null && { title: isProfit ? "Weight" : "Volume", key: "volume", format: formatInteger },
  ];
  return new PagedTable(columns.filter(Boolean), rows, PAGE_SIZE).element;
}

/**
 * Return the element, `update(session, nodeWarnings)` and `poll()`. `refreshState()` resolves once the
 * session's status has been fetched again.
 */
export function createSubmissionCard(initialSession, refreshState) {
  const subject = formatSessionLabel(initialSession);
  const content = createElement("div", {}, createNote("Loading…"));
  const [absenceNote, output] = [createNote(), createElement("div")];
  const withdrawButton = createActionButton("Withdraw", output, withdrawSubmission, { hidden: true, subject });
  const standingNote = createNote("Your standing submission is pending. Withdraw to stop it for this period.");
  const pendingNote = createElement("p", { class: "muted", hidden: true }, "These costs are not confirmed yet.");
  let session = initialSession;
  let isStandingPending = false;
  let etag; // Undefined before the first answer, and null without a submission.
  let showsError = false;
  let pendingLoad = null;

  /** The error of a withdrawal that was stored anyway would contradict the state of that request. */
  async function withdrawSubmission() {
    if (!confirm(`Withdraw your submission to ${subject}? You are not counted unless you submit again.`)) return;
    const requestKey = getRequestKey(session);
    const [{ reason: error }] = await Promise.allSettled([sendInputRequest(session, { method: "DELETE" })]);
    if (error?.status !== 0) await refreshState();
    if (error && getRequestKey(session) === requestKey) throw error;
  }

  function updateControls() {
    const { status, input_state: inputState, latest_request: request } = session;
    const isWithdrawing = request?.kind === "withdrawal" && ["queued", "sending"].includes(request.state);
    // The holders can have an input that this node has lost.
    const mayHaveInput = etag != null || isStandingPending || ["pending", "committed"].includes(inputState);
    absenceNote.textContent =
      inputState === "committed"
        ? `These costs count, but ${getHostName()} has no copy of them.`
        : "You have submitted nothing.";
    withdrawButton.hidden = status !== "open" || !mayHaveInput || isWithdrawing;
    // Without a stored submission, a pending input is a withdrawal, or one that this node has lost.
    absenceNote.hidden = inputState === "pending";
    pendingNote.hidden =
      etag == null || !["queued", "sending", "unconfirmed"].includes(request?.state) || request.kind === "withdrawal";
    standingNote.hidden = etag !== null || !isStandingPending;
  }

  function showVersion(newEtag, element) {
    [etag, showsError] = [newEtag, false];
    updateControls();
    content.replaceChildren(element);
  }

  async function loadSubmission() {
    try {
      const change = await requestChangedJson(`/sessions/${session.id}/input`, showsError ? null : etag);
      if (change !== null) showVersion(change.etag, createLaneTable(await getSpec(session), change.document.lanes));
    } catch (error) {
      if (error.status === 0) return; // The page's header reports a node that does not answer.
      if (error.status === 404) return showVersion(null, absenceNote);
      showsError = true;
      replaceChildren(content, createNote(error.message));
    }
  }

  function poll() {
    pendingLoad ??= loadSubmission().finally(() => (pendingLoad = null));
  }

  /** The node has a warning for each standing submission that it will retry. */
  function update(latestSession, warnings) {
    if (getRequestKey(latestSession) !== getRequestKey(session)) output.replaceChildren();
    session = latestSession;
    isStandingPending = warnings.some((text) => text.startsWith(`standing submission to session ${session.id}`));
    updateControls();
  }

  const element = createCard(
    "Your submission",
    pendingNote,
    content,
    standingNote,
    createToolbar(withdrawButton),
    output,
  );
  return { element, update, poll };
}
