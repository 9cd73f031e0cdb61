import { fetchEdgeUrls } from "../client/edge_list";
import { PAGE_EDGE_URL } from "./dom";

/** Remembers the page's edges across its players, since the page's own edge may have failed. */
let edgeUrls = [PAGE_EDGE_URL];
let discoveredUrls: string[] = [];

/** The latest working edge first, and those that no player has used last. */
export function getKnownEdges(): string[] {
  return [...new Set([...edgeUrls, ...discoveredUrls])];
}

/** Tells an embedding page, such as the dashboard, where the player is. */
export function announceEdge(edgeUrl: string): void {
  parent.postMessage({ zephyrEdgeUrl: edgeUrl }, "*");
}

export function recordWorkingEdge(edgeUrl: string, stream: string): void {
  edgeUrls = [...new Set([edgeUrl, ...edgeUrls])];
  announceEdge(edgeUrl);
  void fetchEdgeUrls(edgeUrl, stream).then((urls) => {
    discoveredUrls = urls ?? discoveredUrls;
  });
}
