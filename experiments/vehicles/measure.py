"""Measures the server's CPU time for vehicle searches and for the nearest plain ones (journal/vehicles.md).

Start a node with `--result-cache-bytes 0`, and run:
    python3 measure.py --port 7700 --pid PID --index large --documents 12000000 --load
Each pair of searches alternates in rounds of different requests, of which the first warms the caches.
"""

import argparse
import http.client
import itertools
import json
import random
import time

VEHICLES = {
    "Ford": "F-150,Focus,Edge,Escape,Explorer,Fusion,Mustang,Ranger,Transit,Fiesta,Taurus,Flex",
    "Chevrolet": "Silverado 1500,Malibu,Cruze,Spark,Equinox,Impala,Tahoe,Camaro,Bolt,Volt,Express",
    "Toyota": "Camry,Corolla,RAV4,Tacoma,Highlander,Prius,Tundra,Sienna,Yaris,4Runner",
    "Honda": "Civic,Accord,CR-V,Fit,Pilot,Odyssey,Element,Ridgeline,HR-V,Insight",
    "Nissan": "Altima,Sentra,Rogue,Leaf,Frontier,Pathfinder,Murano,Versa,Maxima",
    "Jeep": "Wrangler,Cherokee,Grand Cherokee,Compass,Liberty,Patriot,Renegade",
    "BMW": "X3,X5,328i,335i,528i,M3,X1,Z4",
    "Hyundai": "Elantra,Sonata,Tucson,Santa Fe,Accent,Kona",
    "Volkswagen": "Golf,Jetta,Passat,Tiguan,Beetle,Atlas",
    "Subaru": "Outback,Forester,Impreza,Legacy,Crosstrek",
}
MODELS = [(make, model) for make, models in VEHICLES.items() for model in models.split(",")]
MODELS += [(f"Marque{'abcdefghijklmnopqrst'[number % 20]}", f"Type {number}x") for number in range(400)]
PARTS = """brake pads,water pump,spark plug,air filter,oil filter,brake rotor,ignition coil,wiper blade,shock absorber,
control arm,wheel bearing,fuel pump,oxygen sensor,timing belt,radiator hose,door edge guard,leaf spring,alternator,
starter motor,head gasket,tie rod end,cabin filter,thermostat housing,exhaust bolt,mirror glass""".replace("\n", "").split(",")
QUALIFIERS = ["Front", "Rear", "Premium", "Heavy duty", "Ceramic", "Direct fit", "Performance", "Economy", "Left", "Right"]
SETTINGS = {
    "searchableAttributes": ["name", "sku"],
    "filterableAttributes": ["category", "brand", "price", "fits"],
    "sortableAttributes": ["price"],
    "elementAttributes": {"fits": {"queryFields": ["make", "model"], "ranges": {"year": ["yearFrom", "yearTo"]}}},
}
MODEL_WEIGHTS = list(itertools.accumulate(1 / (rank + 3) for rank in range(len(MODELS))))
random.Random(0).shuffle(head := MODELS[:84])
MODELS[:84] = head


def sample_vehicle(generator):
    return generator.choices(MODELS, cum_weights=MODEL_WEIGHTS)[0]


def generate_batches(document_count, fit_count):
    """A part has `fit_count` elements, or else a Pareto number of up to 200. A third of the titles name one."""
    generator = random.Random(1)
    elements = []
    for _ in range(300_000):
        (make, model), first = sample_vehicle(generator), 1995 + generator.randrange(27)
        fit = {"make": make, "model": model, "yearFrom": first, "yearTo": first + generator.randrange(6)}
        elements.append((json.dumps(fit, separators=(",", ":")), f" for {make} {model}"))
    texts, draw = [text for text, _ in elements], generator.random
    batch_size = 200_000 if fit_count is None else 500
    for start in range(0, document_count, batch_size):
        lines = []
        for number in range(start, min(start + batch_size, document_count)):
            count = fit_count or (200 // (1 + int(draw() * 200)) if draw() < 0.35 else 1 + int(draw() * 2))
            offset, part = int(draw() * (len(texts) - count)), PARTS[int(draw() ** 2 * len(PARTS))]
            name = f"{QUALIFIERS[int(draw() * 10)]} {part}{elements[offset][1] if draw() < 0.33 else ''}"
            lines.append(
                f'{{"id":{number},"name":"{name}","sku":"P{int(draw() * 1e8)}","category":"{part}",'
                f'"brand":"B{int(draw() ** 3 * 200)}","price":{int(draw() * 30000) / 100},'
                f'"fits":[{",".join(texts[offset:offset + count])}]}}'
            )
        yield "\n".join(lines)


def generate_pairs(generator):
    """Returns, by name, a plain search and the search that uses a feature."""
    (make, model), year, part = sample_vehicle(generator), 2000 + generator.randrange(22), generator.choice(PARTS)
    text = f"{generator.choice(QUALIFIERS)} {part}"
    bounds = f"yearFrom <= {year} AND yearTo >= {year}"
    braces = f'fits.{{make = "{make}" AND model = "{model}" AND {bounds}}}'
    dotted = [f'fits.make = "{make}"', f'fits.model = "{model}"', f"fits.year = {year}"]
    of_make, of_model = f'fits.{{make = "{make}"}}', f'fits.{{make = "{make}" AND model = "{model}"}}'
    plain = {"interpretQuery": False}

    def compare_facets(**search):
        return {**plain, **search, "facets": ["fits.yearFrom"]}, {**plain, **search, "facets": ["fits.year"]}

    return {
        "filter": ({**plain, "q": part, "filter": braces}, {**plain, "q": part, "filter": dotted}),
        "query": ({**plain, "q": part, "filter": braces}, {"q": f"{year} {make} {model} {part}"}),
        "query without a vehicle": ({**plain, "q": text}, {"q": text}),
        "makes of a year": tuple({"filter": it, "facets": ["fits.make"]} for it in [f"fits.{{{bounds}}}", dotted[2]]),
        "years of all": compare_facets(),
        "years of a text": compare_facets(q=text),
        "years of a category": compare_facets(filter=f'category = "{part}" AND price < {generator.randrange(20, 300)}'),
        "years of a make": compare_facets(filter=of_make),
        "years of a model": compare_facets(filter=of_model),
        "years of a model and a text": compare_facets(filter=of_model, q=part),
        "matchedElements": tuple({**plain, "q": part, "filter": braces, "matchedElements": it} for it in [[], ["fits"]]),
        "matchedElements of a year": tuple(
            {**plain, "q": part, "filter": dotted[2], "matchedElements": it} for it in [[], ["fits"]]
        ),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--port", type=int, required=True)
    parser.add_argument("--pid", type=int, required=True)
    parser.add_argument("--index", required=True)
    parser.add_argument("--documents", type=int, default=0)
    parser.add_argument("--fits", type=int, help="the number of elements of each part")
    parser.add_argument("--load", action="store_true")
    parser.add_argument("--searches", type=int, default=300)
    parser.add_argument("--kind", default="", help="measures only the pairs whose name contains this")
    options = parser.parse_args()
    connection = http.client.HTTPConnection("127.0.0.1", options.port)

    def call_api(method, path, body=None, content_type="application/json"):
        connection.request(method, path, body, {"Content-Type": content_type})
        response = connection.getresponse()
        content = response.read()
        assert response.status < 300, content
        return content

    def run_task(*request):
        uid = json.loads(call_api(*request))["taskUid"]
        while (status := json.loads(call_api("GET", f"/tasks/{uid}"))["status"]) != "succeeded":
            assert status != "failed"
            time.sleep(0.05)

    def read_cpu_micros():
        # The id that `clock_getcpuclockid` returns on Linux.
        return time.clock_gettime_ns(~options.pid << 3 | 2) / 1000

    path = f"/indexes/{options.index}"
    if options.load:
        run_task("PATCH", f"{path}/settings", json.dumps(SETTINGS))
        for batch in generate_batches(options.documents, options.fits):
            run_task("POST", f"{path}/documents?primaryKey=id", batch, "application/x-ndjson")
        return
    for name in (name for name in generate_pairs(random.Random(0)) if options.kind in name):
        rounds = []
        for number in range(4):
            generator = random.Random(f"{name} {number}")
            pairs, micros, sizes = [generate_pairs(generator)[name] for _ in range(options.searches)], [0, 0], [0, 0]
            # Both sides may share cached conditions, so each goes first in half of the steps.
            for step, start in enumerate(range(0, len(pairs), 25)):
                for side in [step % 2, 1 - step % 2]:
                    bodies, before = [json.dumps(pair[side]) for pair in pairs[start : start + 25]], read_cpu_micros()
                    sizes[side] += sum(len(call_api("POST", f"{path}/search", body)) for body in bodies)
                    micros[side] += read_cpu_micros() - before
            rounds.append([it / len(pairs) for it in micros])
        cells = "; ".join(f"{plain:.0f} / {new:.0f} ({new / plain:.2f})" for plain, new in rounds)
        print(f"{name:28} {cells}; bytes {sizes[0] // len(pairs)} / {sizes[1] // len(pairs)}", flush=True)


main()
