/** The page at a node's admin URL. Its query parameters are listed in docs/guides/dashboard.md. */
import { ActivityTimer } from "../pages/activity_timer";
import {
  describeError,
  formatWatchUrl,
  getElement,
  getQueryParameter,
  setQueryParameter,
  setText,
} from "../pages/dom";
import {
  type Network,
  type Site,
  type Trace,
  UnauthorizedError,
  requestJson,
  storeAdminToken,
} from "./admin_client";
import { KeyedChildren } from "./keyed_children";
import { LinkTable } from "./link_table";
import { type LinkSummary, summarizeLinks } from "./link_summary";
import { LiveList } from "./live_list";
import { describeProblems } from "./problem_list";
import { describeTree, removeBrokenBranches } from "./stream_tree";
import { WorldMap } from "./world_map";

const POLL_INTERVAL_MS = 500;
/** Without a newer reply, the page stops showing the last one after this time. */
const NETWORK_LIFETIME_MS = 2000;
/** A trace waits 2 s for a node that does not answer. */
const TRACE_LIFETIME_MS = 3500;
/** A frame also fires `load` for the error page of the browser, which posts no message. */
const PLAYER_MESSAGE_TIMEOUT_MS = 1500;

const streamInput = getElement("#stream", HTMLInputElement);
const siteSelect = getElement("#site", HTMLSelectElement);
const tokenInput = getElement("#token", HTMLInputElement);
const playerFrame = getElement("#player", HTMLIFrameElement);
const siteOptions = new KeyedChildren(
  siteSelect,
  (site: Site) => site.name,
  ({ name }) => new Option(name, name, false, name === getQueryParameter("site")),
);
const worldMap = new WorldMap(handleLinksClick);
const linkTable = new LinkTable(toggleLink, drawPage);
const liveList = new LiveList(
  (name) => {
    streamInput.value = name;
    streamInput.dispatchEvent(new Event("change"));
  },
  () => {
    needsOtherToken = true;
  },
);
const networkReplies = new ActivityTimer(NETWORK_LIFETIME_MS, drawPage);
const traceReplies = new ActivityTimer(TRACE_LIFETIME_MS, drawPage);

let network: Network | undefined;
let networkReplyTime = new Date();
let links: LinkSummary[] = [];
/** The last trace, or the error that replaces it. */
let traceReply: Trace | string = "";
let canApplyFaults: boolean | undefined;
let needsOtherToken = false;
let hasPlayerMessage = false;
let playerReloadTimer: number | undefined;
/** The links that this page has restored, until they work. */
const restoredKeys = new Set<string>();

function toggleLink(key: string): void {
  const link = links.find((candidate) => candidate.key === key);
  if (link && link.state !== "unknown" && canApplyFaults) {
    const type = link.isUsable ? "fail_link" : "restore_link";
    requestJson(`/v1/faults/${type}/${key}`, "POST")
      .then(() => type === "restore_link" && restoredKeys.add(key))
      .catch((error: unknown) => {
        alert(describeError(error));
      });
  }
}

/** Where links overlap, the table offers them instead of a guess. */
function handleLinksClick([key = "", ...otherKeys]: string[]): void {
  if (otherKeys.length === 0 && canApplyFaults) {
    toggleLink(key);
  } else {
    linkTable.showOnlyLinks([key, ...otherKeys]);
  }
}

function describeNetwork({ node, healthy, sites }: Network): string {
  if (!networkReplies.isActive) {
    return `No data from node ${node} since ${networkReplyTime.toLocaleString()}`;
  }
  const reachableCount = sites.filter(({ nodes }) => nodes.some(({ alive }) => alive)).length;
  const unknownCount = links.filter((link) => link.state === "unknown").length;
  return [
    `Node ${node} is ${healthy ? "healthy" : "unhealthy"}`,
    `${reachableCount} of ${sites.length} sites reachable`,
    `${links.filter((link) => link.isUsable).length} of ${links.length} links up`,
    ...(unknownCount > 0 ? [`${unknownCount} unknown`] : []),
  ].join(" · ");
}

/** Returns the current trace, or the text that explains its absence. */
function getCurrentTrace(): Trace | string {
  if (!getQueryParameter("stream")) {
    return "Enter a stream name to see its tree.";
  }
  return networkReplies.isActive && traceReplies.isActive ? traceReply : "The tree is unknown.";
}

function drawPage(): void {
  if (!network) {
    return;
  }
  const isStale = !networkReplies.isActive;
  links = summarizeLinks(network.links.map((link) => ({ ...link, known: link.known && !isStale })));
  for (const link of links.filter(({ state }) => state !== "down")) {
    restoredKeys.delete(link.key);
  }
  const trace = getCurrentTrace();
  const tree = typeof trace === "string" ? undefined : removeBrokenBranches(trace);
  document.body.classList.toggle("stale", isStale);
  setText("#summary", describeNetwork(network));
  setText("#problems", isStale ? "" : describeProblems(network.sites, links, restoredKeys));
  setText("#tree", typeof trace === "string" ? trace : describeTree(trace));
  worldMap.drawNetwork(network.sites, links, isStale, tree);
  linkTable.drawLinks(links, tree?.hops ?? [], canApplyFaults === true);
}

/** The player is a viewer like any other, so it adds its site to the stream's tree. */
function updatePlayer(): void {
  const nodes = network?.sites.find((site) => site.name === siteSelect.value)?.nodes ?? [];
  const edgeUrl = nodes.find((node) => node.alive && node.http_url.startsWith("http"))?.http_url;
  const stream = getQueryParameter("stream");
  const url = stream && edgeUrl ? `${formatWatchUrl(stream, edgeUrl)}?embed&stats` : "";
  const lacksEdge = stream && siteSelect.value && !edgeUrl;
  setText("#player-notice", lacksEdge ? `Site ${siteSelect.value} has no edge to watch at.` : "");
  playerFrame.hidden = !url;
  hasPlayerMessage = false;
  clearTimeout(playerReloadTimer);
  if (url || playerFrame.src !== "about:blank") {
    playerFrame.src = url || "about:blank";
  }
}

/** The player fails over by itself, and the selection follows it. */
function showPlayerSite(edgeUrl?: string): void {
  const site = network?.sites.find(({ nodes }) => nodes.some((node) => node.http_url === edgeUrl));
  if (site && site.name !== siteSelect.value) {
    setText("#player-notice", `The player has moved from ${siteSelect.value} to ${site.name}.`);
    siteSelect.value = site.name;
    setQueryParameter(siteSelect.id, site.name);
  }
}

async function refreshNetwork(): Promise<void> {
  try {
    canApplyFaults ??= (await requestJson<{ enabled: boolean }>("/v1/faults")).enabled;
    network = await requestJson<Network>("/v1/network");
    networkReplyTime = new Date();
    networkReplies.recordActivity();
    siteOptions.updateChildren(network.sites, () => undefined);
    if (playerFrame.hidden) {
      updatePlayer();
    }
    setText("#error", "");
    document.body.classList.toggle("has-faults", canApplyFaults);
    tokenInput.hidden = !needsOtherToken;
    drawPage();
  } catch (error) {
    networkReplies.expireActivity();
    setText("#error", `The map is not updating: ${describeError(error)}`);
    tokenInput.hidden = !(error instanceof UnauthorizedError);
  }
}

async function refreshTrace(): Promise<void> {
  const stream = getQueryParameter("stream");
  if (!stream) {
    return;
  }
  const path = `/v1/streams/${encodeURIComponent(stream)}/trace`;
  const reply = await requestJson<Trace>(path).catch(describeError);
  if (stream === getQueryParameter("stream")) {
    traceReply = reply;
    traceReplies.recordActivity();
    drawPage();
  }
}

async function pollForever(refreshData: () => Promise<void>): Promise<never> {
  for (;;) {
    await refreshData();
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

streamInput.value = getQueryParameter("stream") ?? "";
for (const control of [streamInput, siteSelect]) {
  control.addEventListener("change", () => {
    control.value = control.value.trim();
    setQueryParameter(control.id, control.value);
    updatePlayer();
  });
}
streamInput.addEventListener("change", () => {
  traceReplies.expireActivity();
});
tokenInput.addEventListener("change", () => {
  storeAdminToken(tokenInput.value);
  needsOtherToken = false;
});
addEventListener("message", ({ source, data }: MessageEvent<{ zephyrEdgeUrl?: string }>) => {
  if (source === playerFrame.contentWindow) {
    hasPlayerMessage = true;
    clearTimeout(playerReloadTimer);
    showPlayerSite(data.zephyrEdgeUrl);
  }
});
playerFrame.addEventListener("load", () => {
  clearTimeout(playerReloadTimer);
  if (!hasPlayerMessage && !playerFrame.hidden) {
    playerReloadTimer = setTimeout(updatePlayer, PLAYER_MESSAGE_TIMEOUT_MS);
  }
});
void pollForever(refreshNetwork);
void pollForever(refreshTrace);
void pollForever(() => liveList.refreshStreams());
