// The screens of `peermean app` before it is a member: the invitation, and the wait for the approval.

import { requestJson } from "./api.js";
import {
  createActionButton,
  createDefinitionList,
  createElement,
  createMessage,
  createNote,
  createToolbar,
  replaceChildren,
} from "./dom.js";
import { translateError } from "./guidance.js";

const STEP_LABELS = ["Invitation", "Approval", "Ready"];
const STEP_INDEXES = { new: 0, refused: 0, joining: 1, starting: 2, running: 2 };

/** Return the document of `GET /v1/app`, or null from a node. */
export async function findApp(options) {
  return requestJson("/app", options).catch(() => null);
}

function createSteps(state) {
  const currentIndex = STEP_INDEXES[state];
  const createStep = (label, index) =>
    createElement(
      "li",
      { class: index < currentIndex && "complete", "aria-current": index === currentIndex && "step" },
      label,
    );
  return createElement("ol", { class: "progress", "aria-label": "Progress" }, STEP_LABELS.map(createStep));
}

function createInvitationForm(onChange) {
  const input = createElement("textarea", { rows: 5, spellcheck: "false", autocomplete: "off" });
  const output = createElement("div", { role: "status" });
  async function sendInvitation() {
    if (input.value.trim() === "") throw new Error("Paste the invitation first.");
    const [body, headers] = [
      JSON.stringify({ invitation: input.value.trim() }),
      { "Content-Type": "application/json" },
    ];
    await requestJson("/app/invitation", { method: "POST", body, headers });
    input.value = "";
    await onChange();
  }
  return createElement(
    "div",
    {},
    createElement("label", {}, "Invitation", input),
    createToolbar(createActionButton("Join", output, sendInvitation, { class: "primary" })),
    output,
  );
}

function createWelcome({ state, detail }, form) {
  return [
    createElement("h1", {}, "Join your alliance"),
    createElement(
      "p",
      {},
      "Paste the invitation that a member has sent you. It is a long text that starts with “peermean”.",
    ),
    state === "refused" &&
      createMessage("error", "You were not admitted. ", translateError(detail), " Ask for a new invitation."),
    form,
    createNote("Your spreadsheets stay on this computer. Other members get only pieces that reveal no cost."),
  ];
}

function createApprovalWait({ name, fingerprint, alliance, detail }, form, replacementDetails) {
  replacementDetails.append(form);
  const facts = { "Your name": name, Alliance: alliance, "Your code": createElement("code", {}, fingerprint) };
  return [
    createElement("h1", {}, "Waiting for the approval"),
    createElement(
      "p",
      {},
      "The members of the alliance must approve you. That can take days. You may close this program, and ",
      "it continues at its next start.",
    ),
    createDefinitionList(Object.entries(facts).filter(([, value]) => value !== null)),
    createNote("A member may ask for this code, to check that the request is yours."),
    detail && createMessage("info", createElement("span", { class: "spinner" }), translateError(detail)),
    replacementDetails,
  ];
}

function createStartWait({ detail }) {
  return [
    createElement("h1", {}, "Getting ready"),
    createMessage("info", createElement("span", { class: "spinner" }), "The first start takes up to a minute."),
    detail && createNote(translateError(detail)),
  ];
}

/** Return a function that shows the document of `GET /v1/app` in `element`, or hides that for null. */
export function createSetupView(element, onChange) {
  const form = createInvitationForm(onChange);
  const replacementDetails = createElement("details", {}, createElement("summary", {}, "I have a new invitation"));
  return (app) => {
    element.hidden = app === null;
    if (app === null) return element.replaceChildren();
    const createContent = [createWelcome, createApprovalWait, createStartWait][STEP_INDEXES[app.state]];
    replaceChildren(element, createSteps(app.state), createContent(app, form, replacementDetails));
  };
}
