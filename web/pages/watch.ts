/** The page at /live/STREAM. Its query parameters are listed in docs/guides/browser.md. */
import { FRAME_DEADLINE_MS } from "../client/viewer";
import { DEFAULT_PLAYOUT_DELAY_MS } from "../player/websocket_player";
import {
  PAGE_EDGE_URL,
  formatPublishUrl,
  getElement,
  getPageStream,
  getQueryParameter,
  setQueryParameter,
  setText,
} from "./dom";
import { announceEdge } from "./known_edges";
import type { StreamPanel } from "./stream_panel";
import { WebSocketPanel } from "./websocket_panel";
import { WhepPanel } from "./whep_panel";

const STATISTICS_INTERVAL_MS = 500;

const stream = getPageStream();
const transportSelect = getElement("#transport", HTMLSelectElement);
const delayInput = getElement("#delay", HTMLInputElement);
const battleInput = getElement("#battle", HTMLInputElement);
const soundInput = getElement("#sound", HTMLInputElement);
let panels: StreamPanel[] = [];

/** Shows a notice, and returns the default, for a value that is no delay. */
function parseDelay(text = String(DEFAULT_PLAYOUT_DELAY_MS)): number {
  if (/^\d+$/.test(text) && Number(text) <= FRAME_DEADLINE_MS) {
    return Number(text);
  }
  const expected = `expected 0 to ${FRAME_DEADLINE_MS}. Using ${DEFAULT_PLAYOUT_DELAY_MS} ms`;
  setText("#notice", `delay=${text} is invalid; ${expected}.`);
  return DEFAULT_PLAYOUT_DELAY_MS;
}

function applyControls(): void {
  setText("#delay-text", delayInput.disabled ? "automatic" : `${delayInput.value} ms`);
  for (const panel of panels) {
    panel.setMuted(!soundInput.checked);
    panel.setPlayoutDelay(delayInput.valueAsNumber);
  }
}

function closePanels(): void {
  for (const panel of panels.splice(0)) {
    panel.close();
  }
}

function openPanels(): void {
  closePanels();
  const usesWhep = transportSelect.value === "whep";
  delayInput.disabled = usesWhep;
  const token = getQueryParameter("token");
  const sources = [{ stream, token }];
  if (battleInput.value) {
    sources.push({ stream: battleInput.value, token: getQueryParameter("battle_token") });
  }
  const Panel = usesWhep ? WhepPanel : WebSocketPanel;
  panels = sources.map((source) => new Panel({ ...source, playoutDelayMs: +delayInput.value }));
  applyControls();
}

// A shared link must not pin its viewers to this node.
setQueryParameter("affinity", "");
announceEdge(PAGE_EDGE_URL);
document.title = `${stream} · Zephyr`;
document.body.classList.toggle("embedded", getQueryParameter("embed") !== undefined);
getElement("#publish", HTMLAnchorElement).href = formatPublishUrl(stream);
transportSelect.value = getQueryParameter("transport") === "whep" ? "whep" : "websocket";
battleInput.value = getQueryParameter("battle")?.trim() ?? "";
delayInput.max = String(FRAME_DEADLINE_MS);
delayInput.value = String(parseDelay(getQueryParameter("delay")));
getElement("#stats", HTMLInputElement).checked = getQueryParameter("stats") !== undefined;

const settings = getElement("#settings", HTMLElement);
getElement("#toggle-settings", HTMLButtonElement).addEventListener("click", () => {
  settings.hidden = !settings.hidden;
});
const fullScreenButton = getElement("#full-screen", HTMLButtonElement);
fullScreenButton.hidden = !document.fullscreenEnabled;
fullScreenButton.addEventListener("click", () => {
  void (document.fullscreenElement ? document.exitFullscreen() : document.body.requestFullscreen());
});

for (const control of [transportSelect, battleInput, delayInput]) {
  control.addEventListener("change", () => {
    control.value = control.value.trim();
    setQueryParameter(control.id, control.value);
  });
}
transportSelect.addEventListener("change", openPanels);
battleInput.addEventListener("change", openPanels);
delayInput.addEventListener("input", () => {
  setText("#notice", "");
  applyControls();
});
soundInput.addEventListener("change", applyControls);
addEventListener("pageshow", openPanels);
addEventListener("pagehide", closePanels);

let lastUpdateTimeMs = performance.now();
setInterval(() => {
  const nowMs = performance.now();
  for (const panel of panels) {
    panel.updateStatistics(nowMs - lastUpdateTimeMs);
    panel.updateStatus();
  }
  lastUpdateTimeMs = nowMs;
}, STATISTICS_INTERVAL_MS);
