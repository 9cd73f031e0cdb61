/** The page at an edge's root: opens the watch or publish page of a stream. */
import { formatWatchPath, getElement } from "./dom";

getElement("form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const stream = getElement("#stream", HTMLInputElement).value.trim();
  const publishPath = `/live/${encodeURIComponent(stream)}/publish`;
  location.assign(event.submitter?.id === "publish" ? publishPath : formatWatchPath(stream));
});
