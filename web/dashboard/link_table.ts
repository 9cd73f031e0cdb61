import { cloneTemplate, getElement, setText } from "../pages/dom";
import type { Hop } from "./admin_client";
import { KeyedChildren } from "./keyed_children";
import { type LinkSummary, formatMeasurements, getLinkKey } from "./link_summary";

/** Lists the links, with a button that cuts or restores each. */
export class LinkTable {
  private readonly rows: KeyedChildren<LinkSummary, HTMLElement>;

  constructor(onToggle: (key: string) => void) {
    this.rows = new KeyedChildren(
      getElement("#links tbody", HTMLElement),
      (link) => link.key,
      (link) => {
        const row = cloneTemplate("#link-row");
        row.dataset.link = link.key;
        getElement("button", HTMLButtonElement, row).addEventListener("click", () => {
          onToggle(link.key);
        });
        return row;
      },
    );
  }

  drawLinks(links: LinkSummary[], hops: Hop[], canApplyFaults: boolean): void {
    const treeKeys = new Set(hops.map(getLinkKey));
    this.rows.updateChildren(links, (row, link) => {
      row.dataset.state = link.state;
      row.classList.toggle("in-tree", treeKeys.has(link.key));
      [link.sites.join(" – "), link.state, ...formatMeasurements(link)].forEach((text, index) => {
        setText(`td:nth-child(${index + 1})`, text, row);
      });
      const button = getElement("button", HTMLButtonElement, row);
      button.hidden = !canApplyFaults || link.state === "unknown";
      button.textContent = link.isUsable ? "Cut" : "Restore";
    });
  }
}
