import "./hostile/sql.js";
import "./hostile/files.js";
import "./hostile/requests.js";
import "./hostile/connections.js";
import "./hostile/stranger.js";
import "./hostile/afterward.js";
