// The search of every table. It ignores case, accents and the separators between words.

const normalizedTextsByRow = new WeakMap();

function normalizeText(text) {
  return String(text ?? "")
    .normalize("NFKD")
    .replace(/[\u0300-\u036f]/g, "") // Other marks, such as the dakuten of kana, distinguish letters.
    .normalize("NFC")
    .toLowerCase()
    .replace(/[^\p{L}\p{M}\p{N}]+/gu, " ")
    .replaceAll(" to ", " ")
    .trim();
}

/** Return the hint for `matches` of `searchRows` that have only the words of `query`, or else "". */
export function describeInexactMatches(matches, query) {
  const phrase = normalizeText(query);
  if (phrase === "" || matches.length === 0 || normalizedTextsByRow.get(matches[0]).includes(phrase)) return "";
  return (
    `Nothing matches “${query.trim()}” exactly. These rows have its words in another order or place, ` +
    "so a lane may run in the opposite direction."
  );
}

/**
 * Return the rows in which one text of `listTexts(row)` contains `query`, so that “RNO PHL” finds one
 * direction of a lane. If no row does, return those that contain all its words in any text and order.
 */
export function searchRows(rows, query, listTexts) {
  const phrase = normalizeText(query);
  if (phrase === "") {
    const symbols = (query ?? "").trim();
    if (symbols === "") return rows;
    return rows.filter((row) => listTexts(row).some((text) => String(text ?? "").includes(symbols)));
  }
  function containsText(row, text) {
    if (!normalizedTextsByRow.has(row))
      normalizedTextsByRow.set(row, listTexts(row).map(normalizeText).join("\n"));
    return normalizedTextsByRow.get(row).includes(text);
  }
  const phraseMatches = rows.filter((row) => containsText(row, phrase));
  if (phraseMatches.length > 0) return phraseMatches;
  const words = phrase.split(" ");
  return rows.filter((row) => words.every((word) => containsText(row, word)));
}
