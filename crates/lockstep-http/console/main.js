// View selection, refresh scheduling and error display.

import { renderCluster } from "./cluster.js";
import { getElement } from "./dom.js";
import { renderBatches, renderTasks } from "./history.js";
import { renderSearch } from "./search.js";

const REFRESH_INTERVAL_MS = 1000;

const VIEWS = [
  { hash: "#search", sectionId: "search-view", render: renderSearch, isLive: false },
  { hash: "#cluster", sectionId: "cluster-view", render: renderCluster, isLive: true },
  { hash: "#tasks", sectionId: "history-view", render: renderTasks, isLive: true },
  { hash: "#batches", sectionId: "history-view", render: renderBatches, isLive: true },
];

let controller = new AbortController();

/** @type {() => Promise<void>} */
async function refreshView() {
  // Aborting keeps an older response from replacing a newer one.
  controller.abort();
  controller = new AbortController();
  const { signal } = controller;
  const view = VIEWS.find(({ hash }) => hash === location.hash) ?? VIEWS[0];
  for (const section of document.querySelectorAll("section"))
    section.hidden = section.id !== view.sectionId;
  for (const link of document.links) link.ariaCurrent = link.hash === view.hash ? "page" : null;

  const errorMessage = await view.render(signal).then(
    () => "",
    (error) => error.message,
  );
  if (signal.aborted) return;
  const banner = getElement("error", HTMLElement);
  banner.textContent = errorMessage;
  banner.hidden = !errorMessage;
  if (view.isLive) setTimeout(() => signal.aborted || refreshView(), REFRESH_INTERVAL_MS);
}

addEventListener("hashchange", refreshView);
addEventListener("input", refreshView);
for (const button of document.querySelectorAll("button"))
  button.addEventListener("click", refreshView);
refreshView();
