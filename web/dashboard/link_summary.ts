import type { DirectedLink } from "./admin_client";

/** The routers start to move streams off a link at about this utilization. */
const HIGH_UTILIZATION = 0.9;

/** A link's state and measurements: for each, the worse of its two directions. */
export interface LinkSummary {
  key: string;
  sites: [string, string];
  state: "up" | "lossy" | "busy" | "withheld" | "down" | "unknown";
  isUsable: boolean;
  delayMs: number;
  lossPercent: number;
  utilization: number;
}

/** The same for both directions. */
export function getLinkKey({ from, to }: DirectedLink): string {
  return [from, to].sort().join("/");
}

function getLinkState(directions: DirectedLink[], utilization: number): LinkSummary["state"] {
  if (directions.some((link) => !link.known)) {
    return "unknown";
  }
  if (directions.length < 2 || directions.some((link) => !link.up)) {
    return "down";
  }
  if (directions.some((link) => link.withheld)) {
    return "withheld";
  }
  if (utilization > HIGH_UTILIZATION || directions.some((link) => link.shedding)) {
    return "busy";
  }
  return directions.some((link) => link.lossy) ? "lossy" : "up";
}

export function hasMeasurements(state: LinkSummary["state"]): boolean {
  return state !== "down" && state !== "unknown";
}

export function summarizeLinks(links: DirectedLink[]): LinkSummary[] {
  const groups = [...Map.groupBy(links, getLinkKey)];
  groups.sort(([left], [right]) => left.localeCompare(right));
  return groups.map(([key, directions]) => {
    const getMaximum = (getValue: (link: DirectedLink) => number) =>
      Math.max(...directions.map(getValue));
    const utilization = getMaximum((link) => link.load_mbps / link.capacity_mbps || 0);
    const state = getLinkState(directions, utilization);
    return {
      key,
      sites: key.split("/") as [string, string],
      state,
      isUsable: hasMeasurements(state) && state !== "withheld",
      delayMs: getMaximum((link) => link.delay_ms),
      lossPercent: getMaximum((link) => link.loss_percent),
      utilization: hasMeasurements(state) ? utilization : 0,
    };
  });
}

export function formatMeasurements(link: LinkSummary): [string, string, string] {
  if (!hasMeasurements(link.state)) {
    return ["–", "–", "–"];
  }
  return [
    `${link.delayMs.toFixed(0)} ms`,
    `${link.lossPercent.toFixed(1)}%`,
    `${(100 * link.utilization).toFixed(0)}%`,
  ];
}
