/** An edge that failed is retried after this delay, or later. */
export const RETRY_DELAY_MS = 1000;
const DISCOVERY_TIMEOUT_MS = 5000;

/** Resolves to the edges that `edgeUrl` offers for `stream`, or to nothing if the request fails. */
export async function fetchEdgeUrls(
  edgeUrl: string,
  stream: string | undefined,
): Promise<string[] | undefined> {
  const query = stream === undefined ? "" : `?stream=${encodeURIComponent(stream)}`;
  const reply = await fetch(`${edgeUrl}/v1/edges${query}`, {
    signal: AbortSignal.timeout(DISCOVERY_TIMEOUT_MS),
  })
    .then((response) => response.json() as Promise<{ edges?: { http_url: string }[] }>)
    .catch(() => undefined);
  // A plain edge would reveal the token, and an HTTPS page cannot open a plain WebSocket.
  const needsTls = location.protocol === "https:" || new URL(edgeUrl).protocol === "https:";
  const scheme = needsTls ? "https:" : "http";
  return reply?.edges?.map((edge) => edge.http_url).filter((url) => url.startsWith(scheme));
}

/** The edges that a viewer may use: the configured ones, then those that /v1/edges ranks. */
export class EdgeList {
  /** Each edge's last failure, in order of preference. */
  private failureTimesMs = new Map<string, number>();

  constructor(
    private readonly configuredUrls: string[],
    private readonly stream: string | undefined,
  ) {
    if (configuredUrls.length === 0) {
      throw new RangeError("edgeUrls is empty; expected at least one edge's HTTP URL");
    }
    this.setDiscoveredUrls([]);
  }

  /** Replaces the discovered edges by the ones that `edgeUrl` offers. False if it offers none. */
  async discoverEdges(edgeUrl: string): Promise<boolean> {
    const urls = await fetchEdgeUrls(edgeUrl, this.stream);
    if (urls) {
      this.setDiscoveredUrls(urls);
    }
    return urls !== undefined;
  }

  recordFailure(edgeUrl: string, nowMs: number): void {
    this.failureTimesMs.set(edgeUrl, nowMs);
  }

  /** Returns the edge whose last failure is the oldest, and the time until it may be tried. */
  selectEdge(nowMs: number): { edgeUrl: string; delayMs: number } {
    const [edgeUrl, failureTimeMs] = [...this.failureTimesMs].reduce((best, entry) =>
      entry[1] < best[1] ? entry : best,
    );
    return { edgeUrl, delayMs: Math.max(0, failureTimeMs + RETRY_DELAY_MS - nowMs) };
  }

  /** Returns the edges other than `currentUrl` that may be tried, best first. */
  selectOtherUrls(currentUrl: string, nowMs: number): string[] {
    return [...this.failureTimesMs]
      .filter(([url, timeMs]) => url !== currentUrl && timeMs + RETRY_DELAY_MS <= nowMs)
      .map(([url]) => url);
  }

  /** Ranks 1, 2, 4, 8 and so on, and the last, pass a run of failed edges of any length. */
  selectProbeUrls(currentUrl: string, nowMs: number): string[] {
    return this.selectOtherUrls(currentUrl, nowMs).filter(
      (_, index, urls) => Number.isInteger(Math.log2(index + 1)) || index + 1 === urls.length,
    );
  }

  private setDiscoveredUrls(urls: string[]): void {
    this.failureTimesMs = new Map(
      [...this.configuredUrls, ...urls].map((url) => [
        url,
        this.failureTimesMs.get(url) ?? -Infinity,
      ]),
    );
  }
}
