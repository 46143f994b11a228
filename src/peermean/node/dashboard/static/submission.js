// The card with the member's stored submission. It follows changes from any client of the node.

import { getSpec, requestChangedJson } from "./api.js";
import { createCard, createElement, createNote, createNumberFormatter, formatInteger } from "./dom.js";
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

/** Return the element, and a function that updates it if the submission has changed. */
export function createSubmissionCard(sessionId) {
  const content = createElement("div", {}, createNote("Loading…"));
  const session = { id: sessionId };
  let etag = null;
  let isLoading = false;

  async function refresh() {
    if (isLoading) return;
    isLoading = true;
    try {
      const change = await requestChangedJson(`/sessions/${sessionId}/input`, etag);
      if (change === null) return;
      content.replaceChildren(createLaneTable(await getSpec(session), change.document.lanes));
      etag = change.etag;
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

  return { element: createCard("Your submission", content), refresh };
}
