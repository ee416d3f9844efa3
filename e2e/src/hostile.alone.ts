// Its node must keep a neighbour served on one core, so no other test may share that core.
import "./hostile/sql.js";
import "./hostile/files.js";
import "./hostile/requests.js";
import "./hostile/large.js";
import "./hostile/connections.js";
import "./hostile/stranger.js";
import "./hostile/afterward.js";
