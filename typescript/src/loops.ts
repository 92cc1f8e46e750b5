import { setTimeout as sleep } from 'node:timers/promises';
import { isRetryable } from './errors.js';
import type { LoopOptions } from './options.js';

const PAUSE_MS = 500;

/** Throws a failure that will not pass. Otherwise reports it and pauses, unless the loop has been stopped. */
export async function waitOut(error: unknown, { signal, onTrouble }: LoopOptions): Promise<void> {
  if (!isRetryable(error)) throw error;
  if (signal?.aborted) return;
  onTrouble?.(error);
  await sleep(PAUSE_MS * (1 + Math.random()), undefined, { signal }).catch(() => undefined);
}
