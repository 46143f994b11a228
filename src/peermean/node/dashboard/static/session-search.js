// The search of the session list. The node indexes topics, periods and statuses. If those have no match, a
// word can be the start of an ID, or a label that only the dashboard shows.

import { requestJson } from "./api.js";
import { describeParticipation, describeStatus, isCancelled } from "./guidance.js";

const ID_PATTERN = /(?<!\S)[0-9a-f]{4,64}(?!\S)/g;
const LABEL_PATTERN = /(?<!\S)(?:cancelled|cancelling|pending|not counted|(?:not )?submitted)(?!\S)/g;
const LABEL_PAGE_SIZE = 200; // No index has the labels, so one page filters this many sessions.

function hasLabels(session, labels) {
  const sessionLabels = [describeStatus(session), describeParticipation(session), isCancelled(session) && "cancelled"];
  return labels.every((label) => sessionLabels.includes(label));
}

/** Return the page of sessions for `query`, which has the parameters of `GET /v1/sessions`. */
export async function fetchSessionPage(query, options) {
  const requestPage = (fields) => requestJson("/sessions", { ...options, query: { ...query, ...fields } });
  const words = query.search.split(/\s+/).filter((word) => word !== "·"); // It separates displayed fields.
  const page = await requestPage({ search: words.join(" ") });
  if (page.sessions.length > 0) return page;
  const text = words.join(" ").toLowerCase();
  const [labels, search] = [text.match(LABEL_PATTERN) ?? [], text.replace(LABEL_PATTERN, "")];
  if (labels.length > 0) {
    const { sessions, next_cursor } = await requestPage({ search, limit: LABEL_PAGE_SIZE });
    return { sessions: sessions.filter((session) => hasLabels(session, labels)), next_cursor };
  }
  const [id] = (search.match(ID_PATTERN) ?? []).sort((first, second) => second.length - first.length);
  return id ? requestPage({ search: search.replace(id, ""), id_prefix: id }) : page;
}
