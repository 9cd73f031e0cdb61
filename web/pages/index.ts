/** The page at an edge's root: opens the watch or publish page of a stream. */
import { getElement } from "./dom";

getElement("form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const stream = encodeURIComponent(getElement("#stream", HTMLInputElement).value.trim());
  location.assign(`/live/${stream}${event.submitter?.id === "publish" ? "/publish" : ""}`);
});
