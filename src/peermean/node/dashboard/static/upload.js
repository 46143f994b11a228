// The card in which a member drops a file, corrects its layout, checks the cost per lane and submits it.

import { downloadFile, requestJson, sendInputRequest } from "./api.js";
import {
  createActionButton,
  createCard,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  formatCount,
  replaceChildren,
} from "./dom.js";
import { createFilePicker } from "./file-picker.js";
import { findTermsRefusal, hasSubmitted, isLightMember } from "./guidance.js";
import { createColumnEditor, createQuestions, listOptionPairs } from "./layout.js";
import { createReadReport, describeRows } from "./read-report.js";
import { isUncertain } from "./request-state.js";
import { createLaneTable } from "./submission.js";

function createIntroduction(session, { currency, cost_includes: costIncludes }, output) {
  const createTemplateButton = (format) =>
    createActionButton(`Template (${format})`, output, () => downloadFile(session, "template", format, { format }), {
      class: "link",
    });
  const location = isLightMember() ? "stays on this computer" : "goes only to your own node";
  return [
    (currency || costIncludes) &&
      createElement(
        "p",
        {},
        currency && ["Costs are in ", createElement("b", {}, currency), ". "],
        costIncludes && ["They include: ", createElement("b", {}, costIncludes)],
      ),
    createNote(
      `The file ${location}, and nothing is submitted until you confirm. No export at hand? Fill in a `,
      createTemplateButton("xlsx"),
      " or ",
      createTemplateButton("csv"),
      ".",
    ),
  ];
}

/** Replace the children of `editor`, and keep the focus and the scroll position of its menus and rows. */
function redrawEditor(editor, focusedLabel, ...children) {
  const scrollLeft = editor.querySelector(".sample")?.scrollLeft ?? 0;
  replaceChildren(editor, ...children);
  editor.disabled = false;
  editor.querySelector(".sample")?.scrollTo({ left: scrollLeft });
  [...editor.querySelectorAll("select")]
    .find(({ ariaLabel }) => ariaLabel === focusedLabel)
    ?.focus({ preventScroll: true });
}

/**
 * Return the element, `checkFile()` to repeat the dry run, and `setSession(session)`.
 *
 * `listener.onFailure({fileName, error, isSubmission})` reports a file that was not accepted, and gets null
 * before each attempt. The caller shows it in `failureElement`. `listener.onTermsRefusal(reason)` asks for an
 * approval, and `listener.onSubmit(error)` resolves once the session's status has been fetched again.
 */
export function createUploadCard(session, spec, failureElement, listener) {
  const path = `/sessions/${session.id}`;
  const picker = createFilePicker(selectFile);
  const editor = createElement("fieldset");
  const [checkOutput, receiptOutput, downloadOutput] = Array.from({ length: 3 }, () => createElement("div"));
  const repeatCheckbox = createElement("input", { type: "checkbox", onchange: checkFile });
  const repeatLabel = createElement(
    "label",
    { hidden: true },
    repeatCheckbox,
    " Allow repeated data (can reveal it)",
  );
  const submitButton = createElement("button", { type: "button", class: "primary", onclick: submitFile }, "Submit");
  const submitNote = createElement("span", { class: "muted" });
  const toolbar = createElement("div", { class: "toolbar sticky" }, submitButton, repeatLabel, submitNote);
  const replacementNote = createNote("A new file replaces all of your submission.");
  // The file as the member sees it: `{name, body, layout}`. An answer about an earlier draft is dropped.
  let draft = null;
  let submittedFileName = null;
  let currentSession = session;

  /** The consent to repeat data holds for one draft. */
  function setDraft(newDraft) {
    draft = newDraft;
    picker.showFile(draft?.name ?? null);
    toolbar.hidden = !draft?.layout?.confirmation;
    submitButton.disabled = repeatCheckbox.checked = false;
    repeatLabel.hidden = true;
    for (const output of [checkOutput, submitNote, receiptOutput]) output.replaceChildren();
    if (!draft) editor.replaceChildren();
    listener.onFailure(null);
    return draft;
  }

  async function selectFile(file) {
    const newDraft = setDraft({ name: file.name });
    replaceChildren(editor, createNote(createElement("span", { class: "spinner" }), "Reading the file…"));
    // The bytes are kept, so the submitted file is the previewed one even if it is saved again meanwhile.
    const body = await file.arrayBuffer().catch(() => null);
    if (draft !== newDraft) return;
    if (body === null) showLayoutError("The file cannot be read. Close it in other programs, and choose it again.");
    else loadLayout({ name: file.name, body }, {});
  }

  function showLayoutError(message, retry) {
    const retryButton = retry && createToolbar(createElement("button", { type: "button", onclick: retry }, "Retry"));
    redrawEditor(editor, null, createMessage("error", message), retryButton);
  }

  async function loadLayout({ name, body }, options) {
    const [newDraft, focusedLabel] = [setDraft({ name, body }), document.activeElement?.ariaLabel];
    editor.disabled = true; // A choice holds only for the options that it was offered with.
    const request = requestJson(`${path}/input/layout`, { method: "POST", query: listOptionPairs(options), body });
    const [{ value: layout, reason: error }] = await Promise.allSettled([request]);
    if (draft !== newDraft) return;
    if (error) return showLayoutError(error.message, () => loadLayout(newDraft, isUncertain(error) ? options : {}));
    setDraft({ name, body, layout });
    redrawEditor(editor, focusedLabel, createLayoutSteps(layout));
    if (layout.confirmation) await checkFile();
  }

  function createLayoutSteps(layout) {
    const onChoose = ({ changes }) => loadLayout(draft, { ...layout.options, ...changes });
    return [
      createQuestions(layout, false, onChoose),
      createColumnEditor(layout, onChoose),
      layout.confirmation && [
        createElement(
          "section",
          { class: "step", "aria-label": "Your cost per lane" },
          createElement("h3", {}, "Your cost per lane"),
          createLaneTable(spec, layout.lanes),
        ),
        ...createQuestions(layout, true, onChoose),
      ],
    ];
  }

  function getQuery() {
    return [...listOptionPairs(draft.layout.confirmation), ["allow_repeat", repeatCheckbox.checked]];
  }

  function showRefusal(error) {
    const termsRefusal = findTermsRefusal(error.message);
    if (termsRefusal) listener.onTermsRefusal(termsRefusal);
    repeatLabel.hidden &&= !error.message.includes("Allow repeated data");
  }

  /** The dry run checks ranges, approvals and repeats. A file can be submitted while that has no answer. */
  async function checkFile() {
    if (!draft?.layout?.confirmation) return;
    const checkedDraft = (draft = { ...draft });
    submitButton.disabled = false;
    listener.onFailure(null);
    const request = requestJson(`${path}/preview`, { method: "POST", query: getQuery(), body: draft.body });
    const [{ value: preview, reason: error }] = await Promise.allSettled([request]);
    if (draft !== checkedDraft || (error && isUncertain(error))) return;
    if (error) {
      submitButton.disabled = true;
      showRefusal(error);
      return listener.onFailure({ fileName: draft.name, error });
    }
    replaceChildren(checkOutput, createReadReport(spec, preview));
    submitNote.textContent = `${formatCount(preview.lanes.length, "lane")} ${describeRows(preview)}. Nothing is submitted yet.`;
  }

  async function submitFile() {
    const { name, body, layout } = (draft = { ...draft });
    replaceChildren(submitNote, createElement("span", { class: "spinner" }), "Submitting. Keep this page open.");
    editor.disabled = submitButton.disabled = true;
    listener.onFailure(null);
    const request = sendInputRequest(session, { method: "PUT", query: getQuery(), body }, name);
    const [{ value: receipt, reason: error }] = await Promise.allSettled([request]);
    await listener.onSubmit(error);
    if (draft?.layout === layout) {
      submitNote.replaceChildren();
      editor.disabled = submitButton.disabled = false;
      if (!error) setDraft(null);
      else if (!isUncertain(error)) showRefusal(error);
    }
    if (error) return listener.onFailure({ fileName: name, error, isSubmission: true });
    submittedFileName = name;
    const summary = `${name} has ${formatCount(receipt.lane_count, "lane")} ${describeRows(receipt)}.`;
    replaceChildren(receiptOutput, createNote(summary), createReadReport(spec, receipt));
    setSession(currentSession);
  }

  /** A report is shown only while its file is the latest request. */
  function setSession(latestSession) {
    const request = (currentSession = latestSession).latest_request;
    replacementNote.hidden = !hasSubmitted(latestSession);
    if (request && request.file_name !== submittedFileName) receiptOutput.replaceChildren();
  }

  setDraft(null);
  setSession(session);
  const element = createCard(
    "Submit your costs",
    createIntroduction(session, spec, downloadOutput),
    downloadOutput,
    replacementNote,
    picker.element,
    editor,
    checkOutput,
    failureElement,
    toolbar,
    receiptOutput,
  );
  return { element, checkFile, setSession };
}
