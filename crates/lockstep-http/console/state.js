// The console's state is the URL's query string, so it survives a reload and a change of view.

/** @type {() => URLSearchParams} */
export const getParameters = () => new URLSearchParams(location.search);

/** @type {(name: string) => string} */
export const getParameter = (name) => getParameters().get(name) ?? "";

/** @type {(update: (parameters: URLSearchParams) => void) => void} */
export function updateParameters(update) {
  const parameters = getParameters();
  update(parameters);
  const url = new URL(location.href);
  url.search = String(new URLSearchParams([...parameters].filter(([, value]) => value)));
  history.replaceState(null, "", url);
}

/** @type {(pattern: RegExp) => void} */
export const deleteParameters = (pattern) =>
  updateParameters((parameters) => {
    for (const name of [...parameters.keys()]) if (pattern.test(name)) parameters.delete(name);
  });
