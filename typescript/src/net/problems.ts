import { HawserError, VersionConflictError } from '../errors.js';
import type { Reply } from './exchange.js';

/** Undefined if the text is not a node's refusal. */
export function parseProblem(body: string): HawserError | undefined {
  try {
    const problem = JSON.parse(body) as { code?: unknown; detail?: unknown; current_version?: number };
    if (typeof problem.code !== 'string' || typeof problem.detail !== 'string') return undefined;
    return problem.code === 'version_conflict'
      ? new VersionConflictError(problem.detail, problem.current_version)
      : new HawserError(problem.code, problem.detail);
  } catch {
    return undefined;
  }
}

/** An error that is not a node's, such as a proxy's. */
export function foreignRefusal({ node, status }: Reply): HawserError {
  const code = status === 429 ? 'overloaded' : status >= 500 ? 'unavailable' : 'bad_request';
  return new HawserError(code, `${node.origin} answered with status ${status}, and not as a Hawser node does`);
}
