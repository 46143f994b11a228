// The card with the member's stored submission. It follows changes from any client of the node.

import { findSession, getSpec, requestChangedJson, requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createNote,
  createNumberFormatter,
  createToolbar,
  formatInteger,
  replaceChildren,
} from "./dom.js";
import { createInputStateGuidance, formatSessionLabel } from "./guidance.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;

export function createLaneTable(spec, lanes) {
  const isProfit = spec.objective?.type === "profit";
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    { title: isProfit ? "Preferred price" : "Cost", key: "cost", format: createNumberFormatter(spec.decimals) },
  ];
  if (lanes[0]?.volume != null)
    columns.push({ title: isProfit ? "Weight" : "Volume", key: "volume", format: formatInteger });
  return new PagedTable(columns, lanes, PAGE_SIZE).element;
}

/**
 * Return the element, `setSession(session)`, `setWarnings(nodeWarnings)`, `poll()`, `forgetWithdrawal()`, and
 * `refresh()`, which resolves to whether the node holds a submission, or to undefined if it did not say.
 * `onChange` is called when a submission that the card has shown, or its absence, is outdated.
 */
export function createSubmissionCard(session, onChange) {
  const path = `/sessions/${session.id}/input`;
  const subject = formatSessionLabel(session);
  // The node stops showing a submission before its withdrawal is confirmed, and any tab may retry it. The
  // value under this key is the ETag of the submission that was to be withdrawn.
  const unconfirmedWithdrawalKey = `peermean-withdrawal-${session.id}`;
  // Present if the input state `none` would show that this withdrawal has since been confirmed.
  const awaitedWithdrawalKey = `peermean-awaited-withdrawal-${session.id}`;
  const content = createElement("div", {}, createNote("Loading…"));
  const absenceNote = createNote();
  const output = createElement("div");
  const withdrawButton = createActionButton("Withdraw", output, withdrawSubmission, {
    hidden: true,
    subject,
  });
  const toolbar = createToolbar(withdrawButton);
  const standingNote = createNote("Your standing submission is pending. Withdraw to stop it for this period.");
  standingNote.hidden = true;
  const unconfirmedNote = createElement(
    "p",
    { hidden: true },
    "Your withdrawal is not confirmed, so your submission may still count. Click “Withdraw” again.",
  );
  const inputStateElement = createElement("div", { class: "input-state" });
  let inputState;
  let isStandingPending = false;
  let isWithdrawing = false;
  let etag; // Undefined before the first answer, and null without a submission.
  let showsError = false;
  let pendingLoad = null;

  async function withdrawSubmission() {
    if (!confirm(`Withdraw your submission to ${subject}? You are not counted unless you submit again.`))
      return;
    localStorage.setItem(unconfirmedWithdrawalKey, String(etag));
    setWithdrawalAwaited(inputState);
    isWithdrawing = true;
    try {
      await requestJson(path, { method: "DELETE" });
    } catch (error) {
      const latestSession = error.status >= 500 && (await findSession(session.id).catch(() => null));
      if (latestSession) setWithdrawalAwaited(latestSession.input_state);
      throw error;
    } finally {
      isWithdrawing = false;
    }
    removeWithdrawalKeys();
    await refresh();
  }

  /** If the node reports `none` for a withdrawal that has not succeeded, only a retry can confirm it. */
  function setWithdrawalAwaited(state) {
    if (state === "none") localStorage.removeItem(awaitedWithdrawalKey);
    else localStorage.setItem(awaitedWithdrawalKey, "");
  }

  function removeWithdrawalKeys() {
    for (const key of [unconfirmedWithdrawalKey, awaitedWithdrawalKey]) localStorage.removeItem(key);
  }

  /** Remove the traces of a failed withdrawal, which has since been confirmed or replaced. */
  function forgetWithdrawal() {
    removeWithdrawalKeys();
    output.replaceChildren();
    updateControls();
  }

  function showVersion(newEtag, element) {
    const withdrawnEtag = localStorage.getItem(unconfirmedWithdrawalKey);
    if (newEtag !== null && withdrawnEtag !== null && newEtag !== withdrawnEtag) forgetWithdrawal();
    if (etag !== undefined && etag !== newEtag) onChange();
    [etag, showsError] = [newEtag, false];
    updateControls();
    content.replaceChildren(element);
  }

  function updateControls() {
    const isUnconfirmed = localStorage.getItem(unconfirmedWithdrawalKey) !== null;
    // The holders can have an input that this node has lost.
    const mayHaveInput = etag != null || isStandingPending || ["pending", "committed"].includes(inputState);
    absenceNote.textContent =
      inputState === "committed" ? "Your node has no copy of these costs." : "You have submitted nothing.";
    withdrawButton.hidden = !mayHaveInput && !isUnconfirmed;
    unconfirmedNote.hidden = !isUnconfirmed || etag !== null || inputState === "none";
    // Without a stored submission, a pending input is a withdrawal, or one that this node has lost.
    content.hidden = etag === null && (inputState === "pending" || !unconfirmedNote.hidden);
    standingNote.hidden = etag !== null || !isStandingPending;
  }

  /** The node has a warning for each standing submission that it will retry. */
  function setWarnings(warnings) {
    isStandingPending = warnings.some((text) => text.startsWith(`standing submission to session ${session.id}`));
    updateControls();
  }

  async function loadSubmission() {
    try {
      const change = await requestChangedJson(path, showsError ? null : etag);
      if (change === null) return;
      showVersion(change.etag, createLaneTable(await getSpec(session), change.document.lanes));
    } catch (error) {
      if (error.status === 0) return; // The page's header reports a node that does not answer.
      if (error.status === 404) return showVersion(null, absenceNote);
      showsError = true;
      content.replaceChildren(createNote(error.message));
    }
  }

  function poll() {
    return (pendingLoad ??= loadSubmission().finally(() => (pendingLoad = null)));
  }

  async function refresh() {
    await pendingLoad; // Its answer may predate the caller's write.
    await poll();
    return showsError || etag === undefined ? undefined : etag !== null;
  }

  function setSession(latestSession) {
    toolbar.hidden = latestSession.status !== "open";
    const isAwaited = !isWithdrawing && localStorage.getItem(awaitedWithdrawalKey) !== null;
    if (isAwaited && latestSession.input_state === "none") forgetWithdrawal();
    if (inputState === latestSession.input_state) return;
    inputState = latestSession.input_state;
    replaceChildren(inputStateElement, createInputStateGuidance(latestSession));
    updateControls();
  }

  const notes = [unconfirmedNote, standingNote];
  const element = createCard("Your submission", inputStateElement, content, notes, toolbar, output);
  return { element, setSession, setWarnings, poll, refresh, forgetWithdrawal };
}
