import { fetchEdgeUrls } from "../client/edge_list";

/** Remembers the page's edges across its players, since the page's own edge may have failed. */
let edgeUrls = [location.origin];
let discoveredUrls: string[] = [];

/** The latest working edge first, and those that no player has used last. */
export function getKnownEdges(): string[] {
  return [...new Set([...edgeUrls, ...discoveredUrls])];
}

/** Also tells an embedding page, such as the dashboard, where the player is. */
export function recordWorkingEdge(edgeUrl: string, stream: string): void {
  edgeUrls = [...new Set([edgeUrl, ...edgeUrls])];
  parent.postMessage({ zephyrEdgeUrl: edgeUrl }, "*");
  void fetchEdgeUrls(edgeUrl, stream).then((urls) => {
    discoveredUrls = urls ?? discoveredUrls;
  });
}
