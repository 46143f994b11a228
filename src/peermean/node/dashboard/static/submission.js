// The card with the member's stored submission. It follows changes from any client of the node.

import { getSpec, requestChangedJson, requestJson } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createNote,
  createNumberFormatter,
  createToolbar,
  formatInteger,
} from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;

export function createLaneTable(spec, lanes) {
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    { title: "Cost", key: "cost", format: createNumberFormatter(spec.decimals) },
  ];
  if (lanes[0]?.volume != null) columns.push({ title: "Volume", key: "volume", format: formatInteger });
  return new PagedTable(columns, lanes, PAGE_SIZE).element;
}

/**
 * Return the element, `setOpen(isOpen)`, `poll()`, and `refresh()`, which resolves to whether the node holds
 * a submission. `onChange` is called when a submission that the card has shown, or its absence, is outdated.
 */
export function createSubmissionCard(sessionId, onChange) {
  const path = `/sessions/${sessionId}/input`;
  const content = createElement("div", {}, createNote("Loading…"));
  const output = createElement("div");
  const withdrawButton = createActionButton("Withdraw", output, withdrawSubmission, { hidden: true });
  const toolbar = createToolbar(withdrawButton);
  let etag; // Undefined before the first answer, and null without a submission.
  let pendingLoad = null;

  async function withdrawSubmission() {
    if (!confirm("Withdraw your submission? You are not counted unless you submit again.")) return;
    await requestJson(path, { method: "DELETE" });
    await refresh();
  }

  function showVersion(newEtag, element) {
    if (etag !== undefined && etag !== newEtag) onChange();
    etag = newEtag;
    withdrawButton.hidden = etag === null;
    content.replaceChildren(element);
  }

  async function loadSubmission() {
    try {
      const change = await requestChangedJson(path, etag);
      if (change === null) return;
      showVersion(change.etag, createLaneTable(await getSpec({ id: sessionId }), change.document.lanes));
    } catch (error) {
      if (error.status === 0) return; // The page's header reports a node that does not answer.
      showVersion(null, createNote(error.status === 404 ? "You have submitted nothing." : error.message));
    }
  }

  function poll() {
    return (pendingLoad ??= loadSubmission().finally(() => (pendingLoad = null)));
  }

  async function refresh() {
    await pendingLoad; // Its answer may predate the caller's write.
    await poll();
    return Boolean(etag);
  }

  const setOpen = (isOpen) => (toolbar.hidden = !isOpen);
  return { element: createCard("Your submission", content, toolbar, output), setOpen, poll, refresh };
}
