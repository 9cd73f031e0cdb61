/** Remembers the page's edges across its players, since the page's own edge may have failed. */
let edgeUrls = [location.origin];

/** The latest working edge first. */
export function getKnownEdges(): string[] {
  return edgeUrls;
}

/** Also tells an embedding page, such as the dashboard, where the player is. */
export function recordWorkingEdge(edgeUrl: string): void {
  edgeUrls = [...new Set([edgeUrl, ...edgeUrls])];
  parent.postMessage({ zephyrEdgeUrl: edgeUrl }, "*");
}
