"""Measures the server's CPU time for search rules, `facetRanges` and `hitsPerGroup`, and checks answers.

Start an empty node with `--result-cache-bytes 0 --scrub-interval-ms 86400000`. For rules and ranges, run:
    lockstep-bench load --seed 7 --profile part-numbers --documents 12000000
    python3 measure.py --pid PID --documents 12000000 rules ranges
For groups, load 2 million parts with six offers on average:
    python3 measure.py --pid PID --documents 2000000 load-offers groups
The results are in journal/search-rules.md and journal/ranges-and-groups.md.
"""

import argparse
import collections
import http.client
import itertools
import json
import random
import subprocess
import time

INDEX_UID = "parts-00"
INDEX_PATH = f"/indexes/{INDEX_UID}"
BOUNDS = [0, 5, 10, 20, 35, 50, 75, 100, 200, 500]
ROUND_COUNT = 4  # The first round warms the caches.
BLOCK_SIZE = 50
MAX_CHECKED_MATCHES = 50_000

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("steps", nargs="+", choices=["load-offers", "rules", "ranges", "groups"])
parser.add_argument("--port", type=int, default=7700)
parser.add_argument("--pid", type=int, required=True)
parser.add_argument("--bench", default="lockstep-bench")
parser.add_argument("--documents", type=int, required=True)
parser.add_argument("--searches", type=int, default=1000, help="timed searches in each round")
parser.add_argument("--checks", type=int, default=60, help="sampled searches for each check")
options = parser.parse_args()
connection = http.client.HTTPConnection("127.0.0.1", options.port)


def send_request(method, path, body=None, content_type="application/json"):
    text = body if body is None or isinstance(body, str) else json.dumps(body)
    connection.request(method, path, text and text.encode(), {"Content-Type": content_type})
    response = connection.getresponse()
    content = response.read()
    assert response.status < 300, content
    return content


def run_search(search):
    return json.loads(send_request("POST", f"{INDEX_PATH}/search", search))


def run_task(*request):
    uid = json.loads(send_request(*request))["taskUid"]
    while (task := json.loads(send_request("GET", f"/tasks/{uid}")))["status"] != "succeeded":
        assert task["status"] != "failed", task
        time.sleep(0.02)


def generate_json(*flags):
    command = [options.bench, "generate", "--seed", "7", "--profile", "part-numbers", "--documents"]
    return subprocess.run([*command, str(options.documents), *flags], capture_output=True, text=True, check=True).stdout


def load_offers():
    """A part has 1 to 11 offers, which arrive in separate supplier feeds and differ in price and stock."""
    settings = json.loads(generate_json("--settings"))
    settings["filterableAttributes"].append("partId")
    run_task("PATCH", f"{INDEX_PATH}/settings", settings)
    # Each line starts with `id`, and ends with `price` and `stock`.
    parts = [line[line.index(",") : line.rindex(',"price"')] for line in generate_json().splitlines()]
    generator = random.Random(1)
    offer_counts = [generator.randint(1, 11) for _ in parts]
    prices = [generator.lognormvariate(3.5, 1) for _ in parts]
    lines = (
        f'{{"id":{number * 11 + supplier},"partId":"P{number}"{part},'
        f'"price":{prices[number] * (1 + generator.random() / 2):.2f},"stock":{int(generator.random() ** 2 * 30)}}}'
        for supplier in range(11)
        for number, part in enumerate(parts)
        if supplier < offer_counts[number]
    )
    while batch := "\n".join(itertools.islice(lines, 500_000)):
        run_task("POST", f"{INDEX_PATH}/documents?primaryKey=id", batch, "application/x-ndjson")


def set_rule(actions):
    run_task("DELETE", "/dynamic-search-rules")
    if actions:
        run_task("PATCH", "/dynamic-search-rules/measured", {"actions": actions})


def set_max_total_hits(count):
    run_task("PATCH", f"{INDEX_PATH}/settings", {"pagination": {"maxTotalHits": count}})


def read_cpu_micros():
    # The id that `clock_getcpuclockid` returns on Linux.
    return time.clock_gettime_ns(~options.pid << 3 | 2) / 1000


def wait_until_idle():
    """Returns once the merges have ended: the server uses under 5% of a core for 5 s."""
    while True:
        before = read_cpu_micros()
        time.sleep(5)
        if read_cpu_micros() - before < 250_000:
            return


def measure_cost(name, searches, plain=None, feature=None, actions=None):
    """Prints the mean CPU microseconds without and with the feature. Each round takes new searches."""
    cells = []
    set_max_total_hits(1000)  # The default. Only the checks need more.
    for _ in range(ROUND_COUNT):
        micros = [0, 0]
        block_count = options.searches // BLOCK_SIZE
        for step in range(block_count):
            block = list(itertools.islice(searches, BLOCK_SIZE))
            # Both sides share cached conditions, so each goes first in half of the steps.
            for side in [step % 2, 1 - step % 2]:
                if actions:
                    set_rule(side and actions)
                bodies = [json.dumps({**search, **([plain, feature][side] or {})}) for search in block]
                before = read_cpu_micros()
                for body in bodies:
                    send_request("POST", f"{INDEX_PATH}/search", body)
                micros[side] += (read_cpu_micros() - before) / BLOCK_SIZE / block_count
        cells.append(f"{micros[0]:.0f} / {micros[1]:.0f} ({micros[1] / micros[0]:.2f})")
    set_rule(None)
    set_max_total_hits(2 * MAX_CHECKED_MATCHES)
    print(f"{name:32}", "; ".join(cells), flush=True)


def sample_matches(searches):
    """Yields searches for a first page, each with all its plain matches in order."""
    attributes = {"attributesToRetrieve": ["id", "partId", "brand", "price", "stock"], "showRankingScore": True}
    for search in itertools.islice(searches, options.checks):
        search = {key: search[key] for key in ["q", "filter", "sort"] if key in search} | attributes
        matches = run_search({**search, "limit": MAX_CHECKED_MATCHES})["hits"]
        if len(matches) < MAX_CHECKED_MATCHES:
            yield search, matches


def get_ids(hits):
    return [hit["id"] for hit in hits]


def report_checks(name, comparisons):
    failures = [(search, expected, actual) for search, expected, actual in comparisons if expected != actual]
    print(f"{name:32} {len(failures)} of {len(comparisons)} checked answers differ", *failures[:2], flush=True)


def apply_actions(actions, search, matches):
    """Returns the ids that a rule with `actions` makes of a search's plain `matches`."""
    weights = collections.defaultdict(lambda: 1.0)
    for scale in actions.get("scale", []):
        if "ids" in scale:
            selected = [int(it) for it in scale["ids"]]
        else:
            attribute, value = scale["filter"].split(" = ")
            selected = [hit["id"] for hit in matches if hit[attribute] == json.loads(value)]
        for document_id in selected[: scale.get("maxHits")]:
            weights[document_id] *= scale["weight"]
    hits = sorted((hit for hit in matches if weights[hit["id"]]), key=lambda hit: -hit["_rankingScore"] * weights[hit["id"]])
    if not search["q"] and "sort" in search:
        hits.sort(key=lambda hit: hit["price"], reverse=search["sort"] == ["price:desc"])
    pins = []
    for pin in actions.get("pin", []):
        request = {"ids": [pin["id"]], "filter": search.get("filter")}
        if json.loads(send_request("POST", f"{INDEX_PATH}/documents/fetch", request))["results"]:
            pins.append((pin["position"], int(pin["id"])))
    ids = [it for it in get_ids(hits) if it not in dict(pins).values()]
    for position, document_id in pins:
        ids.insert(position, document_id)
    return ids


def measure_rules(searches):
    samples = list(sample_matches(searches))
    top_ids = list(dict.fromkeys(str(it) for _, matches in samples for it in get_ids(matches[:4])))[:100]
    brands = run_search({"facets": ["brand"], "sortFacetValuesBy": "count"})["facetDistribution"]["brand"]
    print("Largest brands:", list(brands.items())[:2])
    first, second = [{"filter": f"brand = {json.dumps(brand)}", "weight": 1.2} for brand in list(brands)[:2]]
    demotion = {"filter": "stock = 0", "weight": 0.5}
    for name, actions in {
        f"hide {len(top_ids)} ids": {"scale": [{"ids": top_ids, "weight": 0}]},
        "pin 3 ids": {"pin": [{"id": it, "position": position} for position, it in enumerate(top_ids[:3])]},
        "boost the largest brand": {"scale": [first]},
        "the same, maxHits 3": {"scale": [{**first, "maxHits": 3}]},
        "demote stock = 0": {"scale": [demotion]},
        "two boosts and the demotion": {"scale": [first, {**second, "weight": 1.1}, demotion]},
    }.items():
        measure_cost(name, searches, actions=actions)
        set_rule(actions)
        comparisons = []
        for search, matches in samples:
            ids, response = apply_actions(actions, search, matches), run_search({**search, "page": 1})
            comparisons.append((search, (len(ids), ids[:20]), (response["totalHits"], get_ids(response["hits"]))))
        set_rule(None)
        report_checks(name, comparisons)


def measure_ranges(searches):
    feature = {"facets": [], "facetRanges": {"price": BOUNDS}}
    measure_cost("ranges against a price facet", searches, {"facets": ["price"]}, feature)
    measure_cost("ranges against no facet", searches, {"facets": []}, feature)
    comparisons = []
    for search, matches in sample_matches(searches):
        intervals = itertools.pairwise([*BOUNDS, float("inf")])
        expected = [sum(low <= hit["price"] < high for hit in matches) for low, high in intervals]
        ranges = run_search({**search, **feature})["facetRanges"]["price"]
        comparisons.append((search, expected, [it["count"] for it in ranges]))
    report_checks("ranges", comparisons)


def measure_groups(searches):
    for attribute in ["partId", "price", "brand"]:
        name, feature = f"3 hits for each {attribute}", {"distinct": attribute, "facets": [], "hitsPerGroup": 3}
        # Facets under `distinct` read every match, which would hide the cost of the groups.
        measure_cost(name, searches, {"distinct": attribute, "facets": []}, feature)
        comparisons = []
        for search, matches in sample_matches(searches):
            groups = collections.defaultdict(list)
            for hit in matches:
                groups[hit[attribute]].append(hit["id"])
            actual = [hit["_group"] for hit in run_search({**search, **feature})["hits"]]
            expected = [(len(ids), ids[:3]) for ids in groups.values()][:20]
            comparisons.append((search, expected, [(it["totalHits"], get_ids(it["hits"])) for it in actual]))
        report_checks(name, comparisons)


def main():
    if "load-offers" in options.steps:
        load_offers()
    wait_until_idle()
    connection.close()  # The wait can exceed the idle timeout. The next request reconnects.
    set_rule(None)
    search_count = 13 * (ROUND_COUNT * options.searches + options.checks)
    searches = map(json.loads, generate_json("--searches", str(search_count)).splitlines())
    measure_cost("equal searches on both sides", searches)
    for step, measure in [("rules", measure_rules), ("ranges", measure_ranges), ("groups", measure_groups)]:
        if step in options.steps:
            measure(searches)


main()
