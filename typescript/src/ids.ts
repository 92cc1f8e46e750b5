import { randomUUID } from 'node:crypto';

/** A UUIDv7, for an event with no natural id. Ids that rise with time cost the cluster less than random ones. */
export function newId(): string {
  const time = Date.now().toString(16).padStart(12, '0');
  return `${time.slice(0, 8)}-${time.slice(8)}-7${randomUUID().slice(15)}`;
}
