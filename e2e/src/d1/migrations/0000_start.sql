CREATE TABLE `users` (
	`id` integer PRIMARY KEY NOT NULL,
	`name` text NOT NULL,
	`admin` integer,
	`joined` integer,
	`settings` text,
	`avatar` blob,
	`score` real
);
--> statement-breakpoint
CREATE UNIQUE INDEX `users_name_unique` ON `users` (`name`);--> statement-breakpoint
CREATE TABLE `notes` (`id` integer PRIMARY KEY NOT NULL, `user` integer, `body` text);
