// Calls to the edge that served the page. The admin token lasts as long as the tab.

const TOKEN = "flotilla-admin-token";

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN) !== null,

  /** Throws unless the edge takes the token. @param {string} token */
  async open(token) {
    await call("/admin/v1/routes", token, {});
    sessionStorage.setItem(TOKEN, token);
  },

  close() {
    sessionStorage.removeItem(TOKEN);
    location.reload();
  },
};

class Refusal extends Error {
  /**
   * @param {Response} response
   * @param {string} message
   */
  constructor(response, message) {
    const id = response.status >= 500 && response.headers.get("x-request-id");
    super(id ? `${message} (request ${id})` : message);
    this.status = response.status;
  }
}

/**
 * @template T
 * @param {string} path
 * @param {string} token
 * @param {RequestInit} request
 * @returns {Promise<T>}
 */
export async function call(path, token, request) {
  const response = await fetch(path, { ...request, headers: { authorization: `Bearer ${token}` } });
  /** @type {unknown} */
  const body = await response.json();
  if (!response.ok) {
    throw new Refusal(response, /** @type {{ message: string }} */ (body).message);
  }
  return /** @type {T} */ (body);
}

/**
 * An operator's call. Parameters that are empty are left out.
 * @template T
 * @param {string[]} segments the path below /admin/v1
 * @param {Record<string, string>} parameters
 * @param {RequestInit} request
 * @returns {Promise<T>}
 */
export async function admin(segments, parameters = {}, request = {}) {
  const query = new URLSearchParams(Object.entries(parameters).filter(([, value]) => value));
  const path = `/admin/v1/${segments.map(encodeURIComponent).join("/")}?${query.toString()}`;
  try {
    return await call(path, sessionStorage.getItem(TOKEN) ?? "", request);
  } catch (error) {
    if (error instanceof Refusal && error.status === 401) {
      session.close();
    }
    throw error;
  }
}
