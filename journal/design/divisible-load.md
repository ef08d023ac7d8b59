# Divisible load

The question for the cluster: what makes a machine slow, and do moves of mailboxes alone relieve it sooner and more stably than changes of leader?
