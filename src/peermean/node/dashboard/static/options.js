// The form with the options for reading a file. Its fields come from the node's OpenAPI description.

import { getImmutableJson } from "./api.js";
import { createElement } from "./dom.js";
import { registerControl, translateError } from "./guidance.js";

function createOptionField({ name, schema }) {
  const alternatives = schema.anyOf ?? [schema];
  const choices = alternatives.find((alternative) => alternative.enum)?.enum;
  const label = registerControl(name);
  const createOption = (value) => createElement("option", { value }, value);
  const createInput = () =>
    createElement("input", { name, placeholder: schema.default, "aria-label": label });
  const input = choices
    ? createElement(
        "select",
        { name, "aria-label": label },
        createElement("option", { value: "" }, `saved, or ${schema.default ?? "inferred"}`),
        choices.map(createOption),
      )
    : createInput();
  const addInput = () => addButton.insertAdjacentElement("beforebegin", createInput()).focus();
  const addButton = createElement(
    "button",
    { type: "button", class: "link", onclick: addInput },
    `Add another ${label.toLowerCase()}`,
  );
  const isRepeatable = alternatives.some(({ type }) => type === "array");
  return { label, controls: [input, isRepeatable && addButton], description: schema.description };
}

/** Return the element, and a function that lists the options that the user has set as pairs. */
export async function createReadOptions() {
  const { paths } = await getImmutableJson("/openapi.json");
  const fields = paths["/v1/sessions/{id}/preview"].post.parameters
    .filter((parameter) => parameter.in === "query" && parameter.name !== "allow_repeat")
    .map(createOptionField);
  const form = createElement(
    "form",
    { class: "options" },
    fields.map(({ label, controls, description }) =>
      createElement("div", {}, label, controls, createElement("small", {}, translateError(description))),
    ),
  );
  const summary = createElement("summary", {}, "Column mapping and read options");
  return {
    element: createElement("details", {}, summary, form),
    listOptions: () => [...new FormData(form)].filter(([, value]) => value !== ""),
  };
}
