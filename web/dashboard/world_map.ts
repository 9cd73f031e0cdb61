import { getElement, setText } from "../pages/dom";
import type { Hop, Site, Trace } from "./admin_client";
import { KeyedChildren } from "./keyed_children";
import { type LinkSummary, formatMeasurements, getLinkKey, hasMeasurements } from "./link_summary";
import { enablePanAndZoom } from "./map_viewport";
import { countAliveNodes } from "./problem_list";
import { hideOverlappingLabels } from "./map_labels";

/** Above this count the links' labels would overlap, and appear on hover only. */
const MAX_LABELED_LINK_COUNT = 24;
/** A shorter link has no room for a label. */
const MIN_LABELED_LENGTH_DEGREES = 35;
/** How far a link's control point lies from its chord, relative to its length. */
const CURVATURE = 0.12;
/** Along the curve, from 0 to 1. Links that cross tend to do so at the middle. */
const LABEL_POSITION = 0.64;

interface Point {
  x: number;
  y: number;
}

/** An equirectangular projection, as in world.svg. */
function projectSite(site?: Site): Point {
  return { x: site?.longitude ?? 0, y: -(site?.latitude ?? 0) };
}

/** The curve is the same in both directions, and is drawn twice if it crosses the antimeridian. */
function computeCurve(start: Point, end: Point): { path: string; label: Point; length: number } {
  const wrapDegrees = 360 * Math.round((end.x - start.x) / 360);
  const [dx, dy] = [end.x - start.x - wrapDegrees, end.y - start.y];
  const bend = CURVATURE * Math.sign(dx);
  const control = { x: dx / 2 + dy * bend, y: dy / 2 - dx * bend };
  const path = [...new Set([0, wrapDegrees])]
    .map((shift) => `M${start.x + shift} ${start.y}q${control.x} ${control.y} ${dx} ${dy}`)
    .join("");
  const controlWeight = 2 * LABEL_POSITION * (1 - LABEL_POSITION);
  const labelX = start.x + controlWeight * control.x + LABEL_POSITION ** 2 * dx;
  const labelY = start.y + controlWeight * control.y + LABEL_POSITION ** 2 * dy;
  const label = { x: labelX - 360 * Math.round(labelX / 360), y: labelY };
  return { path, label, length: Math.hypot(dx, dy) };
}

function cloneShape(selector: string): SVGGElement {
  return getElement(`#map defs ${selector}`, SVGGElement).cloneNode(true) as SVGGElement;
}

function describeNodes({ nodes }: Site): string {
  const loadsPercent = nodes.filter((node) => node.alive).map((node) => node.edge_load_percent);
  return loadsPercent.length === 0
    ? "unreachable"
    : `${loadsPercent.length} of ${nodes.length} nodes alive, edge load ${Math.max(...loadsPercent)}%`;
}

function moveMarker(shape: SVGGElement, { x, y }: Point): void {
  getElement(".position", SVGGElement, shape).setAttribute("transform", `translate(${x} ${y})`);
}

/** Draws the sites, the links and one stream's tree. */
export class WorldMap {
  private sitesByName = new Map<string, Site>();
  private readonly links: KeyedChildren<LinkSummary, SVGGElement>;
  private readonly hops = new KeyedChildren(
    getElement("#map-hops", SVGGElement),
    (hop: Hop) => `${hop.from}/${hop.to}`,
    () => cloneShape(".hop"),
  );
  private readonly map = getElement("#map", SVGSVGElement);
  private readonly sites = new KeyedChildren(
    getElement("#map-sites", SVGGElement),
    (site: Site) => site.name,
    () => cloneShape(".site"),
  );

  /** `onLinksClick` gets every link under the pointer. */
  constructor(onLinksClick: (keys: string[]) => void) {
    const { map } = this;
    enablePanAndZoom(map, () => {
      hideOverlappingLabels(this.map);
    });
    map.addEventListener("click", ({ clientX, clientY }) => {
      const keys = document
        .elementsFromPoint(clientX, clientY)
        .flatMap((element) => element.closest<SVGElement>(".link")?.dataset.link ?? []);
      if (keys.length > 0) {
        onLinksClick([...new Set(keys)]);
      }
    });
    this.links = new KeyedChildren(
      getElement("#map-links", SVGGElement),
      (link) => link.key,
      (link) => {
        const shape = cloneShape(".link");
        shape.dataset.link = link.key;
        return shape;
      },
    );
  }

  /** With `isStale`, the state of the nodes in `sites` is not shown. */
  drawNetwork(sites: Site[], links: LinkSummary[], isStale: boolean, trace?: Trace): void {
    this.sitesByName = new Map(sites.map((site) => [site.name, site]));
    const hops = trace?.hops ?? [];
    this.links.updateChildren(links, (shape, link) => {
      this.drawLink(shape, link, links.length <= MAX_LABELED_LINK_COUNT);
    });
    this.hops.updateChildren(hops, (shape, hop) => {
      shape.dataset.link = getLinkKey(hop);
      this.drawCurve(shape, hop.from, hop.to);
    });
    // The sites with the most dead nodes are drawn last, so no other site hides them.
    const getDeadShare = (site: Site) => 1 - countAliveNodes(site) / site.nodes.length;
    const sortedSites = sites.toSorted((left, right) => getDeadShare(left) - getDeadShare(right));
    this.sites.updateChildren(sortedSites, (shape, site) => {
      const aliveCount = countAliveNodes(site);
      shape.classList.toggle("unknown", isStale);
      shape.classList.toggle("dead", !isStale && aliveCount === 0);
      shape.classList.toggle("degraded", !isStale && aliveCount < site.nodes.length);
      shape.classList.toggle("ingest", trace?.record?.ingest_node.split("/")[0] === site.name);
      shape.classList.toggle(
        "destination",
        hops.some((hop) => hop.destination && hop.to === site.name),
      );
      moveMarker(shape, projectSite(site));
      setText("text", site.name, shape);
      const state = isStale ? "unknown" : describeNodes(site);
      setText("title", `${site.name} (${site.region}): ${state}`, shape);
    });
    this.sites.sortChildren();
    hideOverlappingLabels(this.map);
  }

  private drawLink(shape: SVGGElement, link: LinkSummary, hasLabel: boolean): void {
    const { label, length } = this.drawCurve(shape, ...link.sites);
    const [delay, loss, load] = formatMeasurements(link);
    shape.dataset.state = link.state;
    shape.style.setProperty("--utilization", String(Math.min(link.utilization, 1)));
    shape.classList.toggle("labeled", hasLabel && length >= MIN_LABELED_LENGTH_DEGREES);
    moveMarker(shape, label);
    const isMeasured = hasMeasurements(link.state);
    const figures = isMeasured ? `, ${delay}, loss ${loss}, load ${load}` : "";
    setText("text", isMeasured ? `${delay} · ${loss}` : link.state, shape);
    setText("title", `${link.sites.join(" – ")}: ${link.state}${figures}`, shape);
  }

  private drawCurve(shape: SVGGElement, from: string, to: string) {
    const curve = computeCurve(
      projectSite(this.sitesByName.get(from)),
      projectSite(this.sitesByName.get(to)),
    );
    for (const path of shape.querySelectorAll("path")) {
      path.setAttribute("d", curve.path);
    }
    return curve;
  }
}
