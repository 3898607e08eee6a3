# `ids` in a query string selected other documents

**Found by.** A review of the clients.

**How it showed.** The JavaScript SDK's `getDocuments({ids: ["a,b"]})` returned `a` and `b`, and `"AB "`
returned `AB`.

**Cause.** The SDK joins the ids with commas. The server split and trimmed them, although an id may contain
commas and spaces.

**Fix.** The request gets 400 if up to 17 adjacent elements together are a document's id. Whitespace belongs
to the id, except after a comma when no document's id has it. If `a,b` is no document's id, the request is
byte for byte one for `a` and `b`, and is answered as that.

**Test.** `ids_of_a_query_string_never_select_another_document`.

**Cost.** Not measured: up to 17 more lookups for each id of a `GET`.
