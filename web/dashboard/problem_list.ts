import type { Site } from "./admin_client";
import type { LinkSummary } from "./link_summary";

const WITHHELD_MEANING = "works again, but has just failed; routes avoid it for a while";

export function countAliveNodes({ nodes }: Site): number {
  return nodes.filter((node) => node.alive).length;
}

/** Returns one line for each kind of fault, worst first. */
export function describeProblems(
  sites: Site[],
  links: LinkSummary[],
  restoredKeys: Set<string>,
): string {
  const deadNames = sites.filter((site) => countAliveNodes(site) === 0).map(({ name }) => name);
  const degradedSites = sites.filter(
    (site) => countAliveNodes(site) > 0 && countAliveNodes(site) < site.nodes.length,
  );
  // A link of an unreachable site is down because of that site.
  const listLinks = (state: LinkSummary["state"]) =>
    links
      .filter(
        (link) => link.state === state && !link.sites.some((name) => deadNames.includes(name)),
      )
      .map((link) => link.sites.join("–"));
  const restoredLinks = links.filter(
    (link) => restoredKeys.has(link.key) && link.sites.some((name) => deadNames.includes(name)),
  );
  const groups: [string, string[]][] = [
    ["Unreachable sites", deadNames],
    [
      "Sites with dead nodes",
      degradedSites.map(
        (site) => `${site.name} (${countAliveNodes(site)} of ${site.nodes.length} alive)`,
      ),
    ],
    [
      "Links restored (each still down, and its site unreachable)",
      restoredLinks.map((link) => link.sites.join("–")),
    ],
    ["Links down", listLinks("down")],
    [`Links withheld (each ${WITHHELD_MEANING})`, listLinks("withheld")],
    ["Busy links", listLinks("busy")],
    ["Lossy links", listLinks("lossy")],
  ];
  return groups
    .filter(([, names]) => names.length > 0)
    .map(([title, names]) => `${title}: ${names.join(", ")}`)
    .join("\n");
}
