/** The parts of the admin API that the dashboard reads. */

export interface Site {
  name: string;
  region: string;
  latitude: number;
  longitude: number;
  nodes: { alive: boolean; http_url: string; edge_load_percent: number }[];
}

/** One direction of a link. */
export interface DirectedLink {
  from: string;
  to: string;
  /** False if the node reaches neither end. */
  known: boolean;
  up: boolean;
  withheld: boolean;
  lossy: boolean;
  shedding: boolean;
  delay_ms: number;
  loss_percent: number;
  load_mbps: number;
  capacity_mbps: number;
}

export interface Network {
  node: string;
  healthy: boolean;
  sites: Site[];
  links: DirectedLink[];
}

export interface Hop extends DirectedLink {
  destination: boolean;
  path_delay_ms: number;
}

export interface Trace {
  record: { state: string; ingest_node: string } | null;
  hops: Hop[];
}

export interface LiveStream {
  name: string;
  viewer_count: number;
  ingest_site: string;
  bitrate_bps: number;
}

export interface StreamList {
  streams: LiveStream[];
  stream_count: number;
  is_complete: boolean;
  unreachable_cells: string[];
  unreachable_nodes: string[];
}

/** A stop waits 5 s for a quorum. */
const REQUEST_TIMEOUT_MS = 6000;
const TOKEN_KEY = "admin_token";

/** The relay has refused the request, which therefore has no effect. */
export class RefusalError extends Error {}
export class UnauthorizedError extends RefusalError {}
/** The token lacks the request's scope. */
export class ForbiddenError extends RefusalError {}

/** Keeps `token` for the requests of this browser tab, without the quotes of a pasted one. */
export function storeAdminToken(token: string): void {
  sessionStorage.setItem(TOKEN_KEY, token.replace(/^[\s"'`‘’“”]+|[\s"'`‘’“”]+$/g, ""));
}

/** Rejects with the relay's error message. */
export async function requestJson<Reply>(
  path: string,
  method = "GET",
  body?: object,
): Promise<Reply> {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (token && !/^[ -~]+$/.test(token)) {
    throw new UnauthorizedError(
      "the admin token has a character that no token has; paste it again",
    );
  }
  const response = await fetch(`.${path}`, {
    method,
    body: body ? JSON.stringify(body) : null,
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch((cause: unknown) => {
    throw new Error("the node does not answer", { cause });
  });
  const reply: unknown = await response.json();
  if (!response.ok) {
    const { error } = reply as { error: string };
    if (response.status === 401) {
      throw new UnauthorizedError(token ? "the admin token is wrong" : "enter the admin token");
    }
    if (response.status === 403) {
      throw new ForbiddenError(error);
    }
    throw response.status < 500 ? new RefusalError(error) : new Error(error);
  }
  return reply as Reply;
}
