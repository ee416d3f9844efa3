// Calls to the edge that served the page. The admin token lasts as long as the tab.
import { forgetSqlOfDoubts } from "./writes.js";

const TOKEN = "flotilla-admin-token";

/** Longer than a statement may run. */
const PATIENCE_MS = 40_000;

export const session = {
  isOpen: () => sessionStorage.getItem(TOKEN) !== null,

  /** Throws unless the edge takes the token. */
  async open(token: string) {
    const wrong = new Error("That is not this fleet's admin token.");
    if (!/^[!-~]+$/.test(token)) {
      throw wrong;
    }
    await call("/admin/v1/routes", token, {}).catch((error: unknown) => {
      throw error instanceof Refusal && error.status === 401 ? wrong : error;
    });
    sessionStorage.setItem(TOKEN, token);
  },

  close() {
    sessionStorage.removeItem(TOKEN);
    forgetSqlOfDoubts();
    location.reload();
  },
};

export class Refusal extends Error {
  readonly status: number;

  constructor(response: Response, message: string) {
    const id = response.status >= 500 && response.headers.get("x-request-id");
    super(id ? `${message} (request ${id})` : message);
    this.status = response.status;
  }
}

export async function call<T>(path: string, token: string, request: RequestInit): Promise<T> {
  const headers = new Headers(request.headers);
  headers.set("authorization", `Bearer ${token}`);
  const signal = request.signal ?? AbortSignal.timeout(PATIENCE_MS);
  let response: Response;
  let body: unknown;
  try {
    response = await fetch(path, { ...request, headers, signal });
    body = await response.json();
  } catch (cause) {
    throw new Error("This edge does not answer.", { cause });
  }
  if (!response.ok) {
    throw new Refusal(response, (body as { message: string }).message);
  }
  return body as T;
}

/**
 * An operator's call. Parameters that are empty are left out.
 * @param segments the path below /admin/v1
 */
export async function admin<T>(
  segments: string[],
  parameters: Record<string, string> = {},
  request: RequestInit = {},
): Promise<T> {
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
