/** The page at an edge's root: opens the watch or publish page of a stream. */
import { formatPublishUrl, formatWatchUrl, getElement } from "./dom";

getElement("form", HTMLFormElement).addEventListener("submit", (event) => {
  event.preventDefault();
  const stream = getElement("#stream", HTMLInputElement).value.trim();
  const formatUrl = event.submitter?.id === "publish" ? formatPublishUrl : formatWatchUrl;
  location.assign(formatUrl(stream));
});
