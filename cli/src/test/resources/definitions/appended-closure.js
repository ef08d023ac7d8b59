import { assertEqual, replaceItems } from './support.js';

assertEqual(await replaceItems('(b.rule ??= ITEMS[1])(100)', '[85, 95].map(createRule)', '[85, 95, 250].map(createRule)'), true);
