// Asks the node twice a second, and draws what it says.

import { latencyChart, pipelineChart } from "./charts.js";
import { byId, show } from "./dom.js";
import { call, reasonOf, setback } from "./node.js";
import { figures, nodes, refusals, rewinds, verdict } from "./panels.js";
import { close, follow } from "./story.js";

const POLL_MS = 500;

/** @param {string} word @param {string} tone @param {string} cause */
function announce(word, tone, cause) {
  byId("verdict").className = tone;
  show("verdict-word", word);
  show("verdict-cause", cause);
  entitle();
}

/** A hidden tab asks nothing, so its title has no verdict. */
function entitle() {
  const word = byId("verdict-word").textContent;
  document.title = document.hidden ? "Kestrel" : `${word} · Kestrel`;
}

async function draw() {
  const [pipeline, overview] = await Promise.all([
    call("kestrel_getPipeline"),
    call("kestrel_getOverview"),
  ]);
  announce(...verdict(pipeline, overview));
  show("identity", `Chain ${overview.chainId}, as ${overview.node} sees it`);
  show(
    "setback",
    setback() && `${setback()} What was final just before that may have been undone.`,
  );
  show("figures", ...figures(pipeline, overview));
  show("pipeline", pipelineChart(overview, byId("pipeline").clientWidth));
  show("latency", latencyChart(overview, byId("latency").clientWidth));
  show("nodes", nodes(overview));
  show("refusals", refusals(overview.timeline));
  show("rewinds", rewinds(overview.timeline));
}

async function poll() {
  try {
    if (!document.hidden) await draw();
    document.body.classList.remove("stale");
  } catch (error) {
    document.body.classList.add("stale");
    announce(
      "No answer",
      "warn",
      `What follows is out of date. Try another rpc node. (${reasonOf(error)})`,
    );
  }
  setTimeout(poll, POLL_MS);
}

const query = /** @type {HTMLInputElement} */ (byId("query"));

function followAddress() {
  // Unlike decodeURIComponent, this takes a stray percent sign as it is.
  const address = new URLSearchParams(`query=${location.hash.slice(1).replaceAll("&", "%26")}`);
  query.value = address.get("query")?.trim() ?? "";
  if (query.value === "") close();
  else void follow(query.value);
  scrollTo(0, 0);
}

byId("search").addEventListener("submit", (event) => {
  event.preventDefault();
  history.pushState(null, "", `#${encodeURIComponent(query.value.trim())}`);
  void follow(query.value.trim());
});
byId("story").addEventListener("click", (event) => {
  if (!(event.target instanceof Element && event.target.matches(".close"))) return;
  // After an empty search the address would not change, so the link alone would do nothing.
  event.preventDefault();
  history.pushState(null, "", "#");
  followAddress();
  query.focus();
});
document.addEventListener("visibilitychange", entitle);
addEventListener("hashchange", followAddress);
followAddress();
void poll();
