# Version 7's testers, and what its fixes cost
