import { ErasedError, HawserError, NoSuchEventError, OtherHistoryError, VersionConflictError } from '../errors.js';
import type { Reply } from './exchange.js';

interface Problem {
  code?: unknown;
  detail?: unknown;
  current_version?: number;
  conflicts?: { stream: string; current_version: number }[];
  served_by?: number;
  first_kept?: number;
  history?: number;
}

/** Undefined if the text is not a node's refusal. */
export function parseProblem(body: string): HawserError | undefined {
  try {
    return problemOf(JSON.parse(body) as object);
  } catch {
    return undefined;
  }
}

export function problemOf(json: object): HawserError | undefined {
  const { code, detail, current_version, conflicts = [], served_by, first_kept, history } = json as Problem;
  if (typeof code !== 'string' || typeof detail !== 'string') return undefined;
  if (code === 'not_found' && served_by !== undefined) return new NoSuchEventError(code, detail);
  if (code === 'lost_in_restore' && history !== undefined) return new OtherHistoryError(detail, history);
  if (code === 'erased') return new ErasedError(detail, first_kept);
  if (code !== 'version_conflict') return new HawserError(code, detail);
  return new VersionConflictError(
    detail,
    current_version,
    conflicts.map((each) => ({ stream: each.stream, currentVersion: each.current_version })),
  );
}

/** An error that is not a node's, such as a proxy's. */
export function foreignRefusal({ node, status }: Reply): HawserError {
  const code = status === 429 ? 'overloaded' : status >= 500 ? 'unavailable' : 'bad_request';
  return new HawserError(code, `${node.origin} answered with status ${status}, and not as a Hawser node does`);
}
