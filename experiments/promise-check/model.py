"""The task results and search results that the manual specifies, by brute force."""

from collections import Counter, defaultdict
from decimal import ROUND_HALF_UP, Decimal


class Model:
    def __init__(self):
        self.indexes, self.rules = defaultdict(dict), {}

    def apply_write(self, write):
        """Returns the write's entry of `/changes`, as sets of updated and deleted ids and the reset flag."""
        kind, documents = write["kind"], self.indexes[write["index"]]
        updated, deleted = set(), []
        if kind == "rule":
            self.rules[write["name"]] = write["rule"]["actions"]
        elif kind == "clear":
            documents.clear()
        elif kind == "delete":
            deleted = [i for i in write["ids"] if i in documents]
        elif kind == "filter":
            deleted = [
                i
                for i, document in documents.items()
                if document.get("brand") == write["brand"] and document["price"] < write["bound"]
            ]
        elif kind == "feed":
            listed_ids = {document["id"] for document in write["documents"]}
            deleted = [
                i
                for i, document in documents.items()
                if document.get("brand") == write["brand"] and i not in listed_ids
            ]
        for row in write.get("documents", []):
            document = {**documents.get(row["id"], {}), **row} if kind == "update" else row
            if repr(document) != repr(documents.get(row["id"])):  # 5 differs from 5.0 in JSON.
                updated.add(str(row["id"]))
            documents[row["id"]] = document
        for document_id in deleted:
            del documents[document_id]
        return updated, set(map(str, deleted)), kind == "clear"

    def apply_price_lists(self, documents, lists):
        net_prices, factors = defaultdict(list), defaultdict(list)
        for row in self.indexes["prices"].values():
            if "factor" in row:
                factors[row["list"], row.get("brand", "*")].append(row["factor"])
            else:
                net_prices[row["list"], row["documentId"]].append(row["price"])

        def get_price(document):
            for name in lists:
                if prices := net_prices.get((name, document["id"])):
                    return min(prices)
                if matches := factors.get((name, document.get("brand"))) or factors.get((name, "*")):
                    return float(
                        (Decimal(str(document["price"])) * Decimal(str(min(matches)))).quantize(
                            Decimal("0.01"), ROUND_HALF_UP
                        )
                    )
            return document["price"]

        return [{**document, "price": get_price(document)} for document in documents]

    def search(self, query, meaning):
        """Returns the expected fields of the response, or None if the index has no element that lets `q` name a vehicle."""
        index, kind, expected = query["indexUid"], meaning["kind"], {}
        documents = list(self.indexes[index].values())
        if "priceLists" in query:
            documents = self.apply_price_lists(documents, query["priceLists"])
        hidden_ids = set(self.rules["hide"]["scale"][0]["ids"]) if "hide" in self.rules else set()
        matches = sorted(
            (document for document in documents if str(document["id"]) not in hidden_ids),
            key=lambda document: document["price"],
            reverse=query["sort"] == ["price:desc"],
        )

        def render(document):
            return {name: document[name] for name in query["attributesToRetrieve"] if name in document}

        if kind == "text":
            matches = [document for document in matches if document.get("name") == query["q"]]
            if query["q"] == "rotor" and index == "whole1" and "pin" in self.rules:
                pinned = [
                    document for document in documents if str(document["id"]) == self.rules["pin"]["pin"][0]["id"]
                ]
                matches = pinned + [document for document in matches if document not in pinned]
        elif kind == "filter":
            matches = [document for document in matches if document["price"] >= meaning["bound"]]
            expected["facetRanges"] = {
                "price": [
                    {
                        "from": low,
                        "to": high,
                        "count": sum(low <= document["price"] < (high or 1e9) for document in matches),
                    }
                    for low, high in ((5, 25), (25, 50), (50, None))
                ]
            }
        elif kind == "vehicle":
            elements, year = (
                [element for document in documents for element in document.get("fits", [])],
                meaning["year"],
            )
            if not (
                any(e["model"] == meaning["model"] for e in elements)
                and any(e["yearFrom"] <= year for e in elements)
                and any(e["yearTo"] >= year for e in elements)
            ):
                return None
            matches = [
                {**document, "fits": fits}
                for document in matches
                if document.get("name") == "belt"
                if (
                    fits := [
                        e
                        for e in document["fits"]
                        if e["model"] == meaning["model"] and e["yearFrom"] <= year <= e["yearTo"]
                    ]
                )
            ]
        if "facets" in query:
            expected["facetDistribution"] = {
                "brand": dict(Counter(document["brand"] for document in matches if "brand" in document))
            }
        if kind == "group":
            groups = defaultdict(list)
            for document in matches:
                groups[document.get("family", document["id"])].append(document)
            hits = [
                {**render(group[0]), "_group": {"totalHits": len(group), "hits": list(map(render, group[:2]))}}
                for group in list(groups.values())[: query["hitsPerPage"]]
            ]
            return {"hits": hits, "totalHits": len(groups)}
        return {**expected, "hits": list(map(render, matches[: query["hitsPerPage"]])), "totalHits": len(matches)}
