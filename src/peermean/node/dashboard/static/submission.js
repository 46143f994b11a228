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

/** Return the element, and `refresh(isOpen)`, which updates it if the submission has changed. */
export function createSubmissionCard(sessionId) {
  const content = createElement("div", {}, createNote("Loading…"));
  const session = { id: sessionId };
  let etag = null;
  let isLoading = false;

  const output = createElement("div");
  const withdrawButton = createActionButton("Withdraw", output, withdrawSubmission, { hidden: true });

  async function withdrawSubmission() {
    if (!confirm("Withdraw your submission? You are not counted unless you submit again.")) return;
    await requestJson(`/sessions/${sessionId}/input`, { method: "DELETE" });
  }

  async function refresh(isOpen) {
    withdrawButton.hidden = !isOpen || etag === null;
    if (isLoading) return;
    isLoading = true;
    try {
      const change = await requestChangedJson(`/sessions/${sessionId}/input`, etag);
      if (change === null) return;
      content.replaceChildren(createLaneTable(await getSpec(session), change.document.lanes));
      etag = change.etag;
      withdrawButton.hidden = !isOpen;
    } catch (error) {
      if (error.status === 0) return; // The page's header reports a node that does not answer.
      etag = null;
      content.replaceChildren(
        createNote(error.status === 404 ? "You have submitted nothing." : error.message),
      );
    } finally {
      isLoading = false;
    }
  }

  return { element: createCard("Your submission", content, createToolbar(withdrawButton), output), refresh };
}
