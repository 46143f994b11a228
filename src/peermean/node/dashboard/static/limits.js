// The owner's values that count as other values: expected ones after an upload, and applied ones in a result.

import { requestJson } from "./api.js";
import {
  createAsyncContainer,
  createCard,
  createMessage,
  createNote,
  createNumberFormatter,
  formatCount,
  formatIdentifier,
} from "./dom.js";
import { PagedTable } from "./table.js";

const PAGE_SIZE = 10;

export function createLimitTable(spec, limits) {
  const formatCost = createNumberFormatter(spec.decimals);
  const columns = [
    { title: "Lane", key: "lane", isText: true },
    { title: "Value", key: "field", isText: true, format: formatIdentifier },
    { title: "Submitted", key: "submitted", format: formatCost },
    { title: "Counts as", key: "limited", format: formatCost },
  ];
  return new PagedTable(columns, limits, PAGE_SIZE).element;
}

export function createAppliedLimitsCard(session, spec) {
  async function loadLimits() {
    const { limits } = await requestJson(`/sessions/${session.id}/contribution`).catch((error) => {
      if (error.status === 403) return {};
      throw error;
    });
    if (!limits) return createNote("This token does not show your values.");
    if (limits.length === 0) return createNote("None of your values was limited.");
    const message =
      `This result limited ${formatCount(limits.length, "value")} of yours, so that no member can ` +
      "steer a figure. No action is needed, and only you see this.";
    return [createMessage("warning", message), createLimitTable(spec, limits)];
  }
  return createCard("Your limited values", createAsyncContainer(loadLimits));
}
