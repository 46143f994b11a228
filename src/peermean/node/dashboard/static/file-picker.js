// The area on which a member drops a spreadsheet, or clicks to choose one.

import { createElement, replaceChildren } from "./dom.js";

/** Return the element, and `showFile(name)`, which takes null for none. `onFile` gets each chosen `File`. */
export function createFilePicker(onFile) {
  const text = createElement("span");
  function handleChange({ target }) {
    const [file] = target.files;
    // Without the reset, choosing the file again after a correction would fire no event.
    if (file) onFile(file).finally(() => target.files[0] === file && (target.value = ""));
  }
  // The input covers the area, so the browser handles a drop and a click alike.
  const input = createElement("input", {
    type: "file",
    title: "",
    "aria-label": "Cost file",
    onchange: handleChange,
  });
  const element = createElement("div", { class: "drop-area" }, text, input);
  for (const type of ["dragenter", "dragleave", "drop"])
    input.addEventListener(type, () => element.classList.toggle("active", type === "dragenter"));

  function showFile(name) {
    element.classList.toggle("filled", name !== null);
    const hint =
      name === null
        ? "or click to choose it. Excel or CSV, as your system exports it."
        : "Drop or choose another file";
    replaceChildren(
      text,
      createElement("b", {}, name ?? "Drop your spreadsheet here"),
      createElement("small", {}, hint),
    );
  }

  showFile(null);
  return { element, showFile };
}

// A file that misses the area would replace the page.
for (const type of ["dragover", "drop"])
  window.addEventListener(type, (event) => {
    if (event.dataTransfer.types.includes("Files") && event.target.type !== "file") event.preventDefault();
  });
