import type { Trace } from "./admin_client";

/**
 * Keeps the hops that the ingest site reaches over links that are up. A tree is recomputed only for
 * a frame, so that of a silent publisher can contain failed links.
 */
export function removeBrokenBranches({ record, hops }: Trace): Trace {
  const reachedSites = new Set([hops[0]?.from]);
  for (const hop of hops) {
    if (hop.up && reachedSites.has(hop.from)) {
      reachedSites.add(hop.to);
    }
  }
  return {
    record: record?.state === "ended" ? null : record,
    hops: hops.filter((hop) => reachedSites.has(hop.to)),
  };
}

/** Returns the path from the ingest site to each destination, one per line. */
export function describeTree(trace: Trace): string {
  const { record, hops: intactHops } = removeBrokenBranches(trace);
  if (!record) {
    return "The stream is not live.";
  }
  const paths = new Map<string, string>();
  const lines = trace.hops.flatMap((hop) => {
    const path = `${paths.get(hop.from) ?? hop.from} → ${hop.to}`;
    paths.set(hop.to, path);
    const state = intactHops.includes(hop) ? `${hop.path_delay_ms.toFixed(0)} ms` : "interrupted";
    return hop.destination ? [`${path} (${state})`] : [];
  });
  return lines.join("\n") || `Registered at ${record.ingest_node}; it is sent to no other site.`;
}
