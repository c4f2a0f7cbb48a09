// Asks the node twice a second, and draws what it says.

import { latencyChart, pipelineChart } from "./charts.js";
import { byId, show } from "./dom.js";
import { Denied, call, hasToken, isReady, reasonOf, setback, useToken } from "./node.js";
import { figures, nodes, refusals, rewinds, verdict } from "./panels.js";
import { site } from "./site.js";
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
  const through = site.name === overview.node ? "" : `, through ${site.name}`;
  show("identity", `Chain ${overview.chainId}, as ${overview.node} sees it${through}`);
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

/** All that a private chain shows to anybody but an auditor. @param {Denied} why */
async function lock(why) {
  document.body.className = "locked";
  show("identity");
  show("token-problem", hasToken() ? why.message : "");
  if (await isReady()) announce("Up", "good", "This chain is private.");
  else announce("Not ready", "warn", "This chain is private. Try another rpc node.");
}

async function poll() {
  try {
    if (!document.hidden) {
      await draw();
      document.body.className = "";
    }
  } catch (error) {
    if (error instanceof Denied) await lock(error);
    else {
      document.body.classList.add("stale");
      announce(
        "No answer",
        "warn",
        `What follows is out of date. Try another rpc node. (${reasonOf(error)})`,
      );
    }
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
byId("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  useToken(/** @type {HTMLInputElement} */ (byId("token")).value);
  location.reload();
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
