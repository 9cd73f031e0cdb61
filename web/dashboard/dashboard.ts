/** The page at a node's admin URL. Its query parameters are listed in docs/dashboard.md. */
import {
  describeError,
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
import { WorldMap } from "./world_map";

const POLL_INTERVAL_MS = 500;

const streamInput = getElement("#stream", HTMLInputElement);
const siteSelect = getElement("#site", HTMLSelectElement);
const tokenInput = getElement("#token", HTMLInputElement);
const playerFrame = getElement("#player", HTMLIFrameElement);
const siteOptions = new KeyedChildren(
  siteSelect,
  (site: Site) => site.name,
  ({ name }) => new Option(name, name, false, name === getQueryParameter("site")),
);
const worldMap = new WorldMap(toggleLink);
const linkTable = new LinkTable(toggleLink);

let sites: Site[] = [];
let links: LinkSummary[] = [];
let trace: Trace | undefined;
let canApplyFaults: boolean | undefined;

function toggleLink(key: string): void {
  const link = links.find((candidate) => candidate.key === key);
  if (link && canApplyFaults) {
    const type = link.isUsable ? "fail_link" : "restore_link";
    requestJson(`/v1/faults/${type}/${key}`, "POST").catch((error: unknown) => {
      alert(describeError(error));
    });
  }
}

function drawPage(): void {
  worldMap.drawNetwork(sites, links, trace);
  linkTable.drawLinks(links, trace?.hops ?? [], canApplyFaults === true);
}

/** The player is a viewer like any other, so it adds its site to the stream's tree. */
function updatePlayer(): void {
  const nodes = sites.find((site) => site.name === siteSelect.value)?.nodes ?? [];
  const edgeUrl = nodes.find((node) => node.alive && node.http_url.startsWith("http"))?.http_url;
  const stream = getQueryParameter("stream");
  const url = stream && edgeUrl ? `${edgeUrl}/live/${encodeURIComponent(stream)}?embed` : "";
  playerFrame.hidden = !url;
  playerFrame.src = url || "about:blank";
}

async function refreshNetwork(): Promise<void> {
  try {
    canApplyFaults ??= (await requestJson<{ enabled: boolean }>("/v1/faults")).enabled;
    const network = await requestJson<Network>("/v1/network");
    const isFirstReply = sites.length === 0;
    sites = network.sites;
    links = summarizeLinks(network.links);
    siteOptions.updateChildren(sites, () => undefined);
    if (isFirstReply) {
      updatePlayer();
    }
    const usableCount = links.filter((link) => link.isUsable).length;
    const health = network.healthy ? "healthy" : "unhealthy";
    const summary = `${sites.length} sites · ${usableCount} of ${links.length} links up`;
    setText("#summary", `Node ${network.node} is ${health} · ${summary}`);
    setText("#error", "");
    document.body.classList.toggle("has-faults", canApplyFaults);
    tokenInput.hidden = true;
    drawPage();
  } catch (error) {
    setText("#error", `The map is not updating: ${describeError(error)}`);
    tokenInput.hidden = !(error instanceof UnauthorizedError);
  }
}

/** Returns the path from the ingest site to each destination, one per line. */
function describeTree({ record, hops }: Trace): string {
  if (!record || record.state === "ended") {
    return "The stream is not live.";
  }
  const paths = new Map<string, string>();
  const lines = hops.flatMap(({ from, to, destination, path_delay_ms: delayMs }) => {
    const path = `${paths.get(from) ?? from} → ${to}`;
    paths.set(to, path);
    return destination ? [`${path} (${delayMs.toFixed(0)} ms)`] : [];
  });
  return lines.join("\n") || `Published at ${record.ingest_node}; no other site watches it.`;
}

async function refreshTrace(): Promise<void> {
  const stream = getQueryParameter("stream");
  try {
    const path = `/v1/streams/${encodeURIComponent(stream ?? "")}/trace`;
    trace = stream ? await requestJson<Trace>(path) : undefined;
    setText("#tree", trace ? describeTree(trace) : "Enter a stream name to see its tree.");
  } catch (error) {
    trace = undefined;
    setText("#tree", describeError(error));
  }
  drawPage();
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
    setQueryParameter(control.id, control.value);
    updatePlayer();
  });
}
tokenInput.addEventListener("change", () => {
  storeAdminToken(tokenInput.value.trim());
});
void pollForever(refreshNetwork);
void pollForever(refreshTrace);
